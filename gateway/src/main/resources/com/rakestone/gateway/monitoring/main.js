// Polls every replica of every group directly, so the page does not depend on the replica that served it.

import { createBadge } from "./elements.js";
import { Group } from "./model.js";
import { renderGroup } from "./panels.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 2000;
const RENDER_DELAY_MS = 100;
const HTTP_UNAUTHORIZED = 401;
const VIEW_KEY_PATTERN = /^[\w-]+:\w+:ADMIN_VIEW:[\w:]+$/;

const keyInput = document.getElementById("key-input");
const groups = new Map();
/** Held in memory only: never in the URL or the browser's storage. */
let viewKey = "";
let isRenderScheduled = false;

const awaitDelay = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

function renderPage() {
  const allGroups = [...groups.values()];
  const states = new Set(allGroups.map((group) => group.getState()));
  const state = states.size === 1 ? [...states][0] : "DEGRADED";
  document.title = `${state} · Rakestone`;
  document.getElementById("cluster-state").replaceChildren(createBadge(state));
  const articles = allGroups.map((group) => renderGroup(group, allGroups, performance.now()));
  document.getElementById("groups").replaceChildren(...articles);
}

/** Renders once for the replies of one round of polls. */
async function scheduleRender() {
  if (!isRenderScheduled) {
    isRenderScheduled = true;
    await awaitDelay(RENDER_DELAY_MS);
    isRenderScheduled = false;
    renderPage();
  }
}

function setViewKey(key, message) {
  viewKey = key;
  keyInput.value = "";
  keyInput.hidden = key !== "";
  document.getElementById("key-button").textContent = key ? "Lock" : "Unlock";
  document.getElementById("key-message").textContent = message;
  groups.forEach((group) => group.removeRestrictedData());
  renderPage();
}

function submitKeyForm(event) {
  event.preventDefault();
  const key = keyInput.value.trim();
  if (viewKey || VIEW_KEY_PATTERN.test(key)) {
    setViewKey(key, "");
  } else {
    // A key that can change anything must not be sent over HTTP.
    setViewKey("", "Expected the contents of a view key file.");
  }
}

/** Returns null if the replica does not answer. */
async function fetchView(origin) {
  const sentKey = viewKey;
  try {
    const response = await fetch(`${origin}/api/replica`, {
      headers: sentKey ? { Authorization: `Bearer ${sentKey}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.status === HTTP_UNAUTHORIZED && sentKey === viewKey) {
      setViewKey("", "The key is invalid or revoked.");
    }
    const view = response.ok ? await response.json() : null;
    return sentKey === viewKey ? view : await fetchView(origin);
  } catch {
    return null;
  }
}

/** Each replica has its own loop, so a frozen one delays no other. */
async function pollReplica(group, replica) {
  for (;;) {
    group.updateReplica(replica, await fetchView(replica.origin), performance.now());
    scheduleRender();
    await awaitDelay(POLL_INTERVAL_MS - (performance.now() % POLL_INTERVAL_MS));
  }
}

const cluster = await (await fetch("api/cluster")).json();
document.getElementById("cluster-description").textContent =
  `${cluster.layout.replace("_", "-")} layout · ${cluster.durability} durability`.toLowerCase();
document.getElementById("key-form").addEventListener("submit", submitKeyForm);
for (const { group_id: groupId, replica_id: id, origin } of cluster.replicas) {
  const group = groups.get(groupId) ?? new Group(groupId);
  const replica = { id, origin, view: null };
  groups.set(groupId, group);
  group.replicas.push(replica);
  pollReplica(group, replica);
}
