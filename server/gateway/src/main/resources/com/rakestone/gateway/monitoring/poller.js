// Fetches the cluster's view from one gateway, and changes gateway when another gives a better view.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
/** At this age of the view the other gateways are polled too, and at the next age any of their views replaces it. */
const FALLBACK_AGE_MS = 1500;
const REPLACEMENT_AGE_MS = 2500;
const MAX_VIEW_AGE_MS = 5000;
const HTTP_UNAUTHORIZED = 401;

const awaitDelay = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
const countUnreachable = (view) => view.groups.flatMap((group) => group.replicas).filter((row) => !row.details).length;

export class Poller {
  /** Held in memory only: never in the URL or the browser's storage. */
  viewKey = "";
  /** The `origin`, `unreachableCount`, monotonic `timeMs` and `date` of the last accepted view. */
  latest = null;

  #failedOrigins = new Set();
  #startTimeMs = performance.now();

  /** The first of `origins` is preferred. `listener` has `onView`, `onFailure` and `onKeyRefusal`. */
  constructor(origins, listener) {
    this.origins = origins;
    this.listener = listener;
  }

  startPolling() {
    this.origins.forEach((origin) => this.#pollGateway(origin));
  }

  /** Returns whether the last view, if there is one, no longer shows the present. */
  isStale() {
    return this.#getAgeMs() > MAX_VIEW_AGE_MS || this.#failedOrigins.size === this.origins.length;
  }

  #getAgeMs() {
    // The monotonic clock can stop while the computer is suspended.
    const wallClockAgeMs = this.latest ? Date.now() - this.latest.date : 0;
    return Math.max(wallClockAgeMs, performance.now() - (this.latest?.timeMs ?? this.#startTimeMs));
  }

  #getSourceOrigin() {
    return this.latest?.origin ?? this.origins[0];
  }

  #isSourceUnavailable(maxAgeMs) {
    return this.#failedOrigins.has(this.#getSourceOrigin()) || this.#getAgeMs() > maxAgeMs;
  }

  /** Each gateway has its own loop, so a frozen one delays no other. */
  async #pollGateway(origin) {
    for (;;) {
      const interval = awaitDelay(POLL_INTERVAL_MS);
      // An incomplete view can mean that its own gateway is the one that is cut off.
      const needsFallback = this.latest?.unreachableCount > 0 || this.#isSourceUnavailable(FALLBACK_AGE_MS);
      if (origin === this.#getSourceOrigin() || needsFallback) {
        this.#handleView(origin, await this.#fetchView(origin));
      } else {
        this.#failedOrigins.delete(origin);
      }
      await interval;
    }
  }

  /** Returns null if the gateway does not answer. */
  async #fetchView(origin) {
    const sentKey = this.viewKey;
    try {
      const response = await fetch(`${origin}/api/status`, {
        headers: sentKey ? { Authorization: `Bearer ${sentKey}` } : {},
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      if (response.status === HTTP_UNAUTHORIZED && sentKey === this.viewKey) {
        this.listener.onKeyRefusal();
      }
      const view = response.ok ? await response.json() : null;
      return sentKey === this.viewKey ? view : await this.#fetchView(origin);
    } catch {
      return null;
    }
  }

  #handleView(origin, view) {
    if (!view) {
      this.#failedOrigins.add(origin);
      this.listener.onFailure();
      return;
    }
    this.#failedOrigins.delete(origin);
    const unreachableCount = countUnreachable(view);
    const isMoreComplete = unreachableCount < (this.latest?.unreachableCount ?? Infinity);
    if (origin === this.#getSourceOrigin() || isMoreComplete || this.#isSourceUnavailable(REPLACEMENT_AGE_MS)) {
      this.latest = { origin, unreachableCount, timeMs: performance.now(), date: new Date() };
      this.listener.onView(view);
    }
  }
}
