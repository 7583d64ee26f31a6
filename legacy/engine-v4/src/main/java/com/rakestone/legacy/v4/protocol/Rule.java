package com.rakestone.legacy.v4.protocol;

/**
 * The changes to the state machine's behaviour, each with the version that activates it. The earlier behaviour stays in
 * the code, for replays and for rolling upgrades.
 */
public enum Rule {
    /** The primary answers retries, so the state machine does not read the event history. */
    PRIMARY_ANSWERS_RETRIES(Versions.V2),
    /** A new order's fingerprint has 64-bit hashes of its account and symbol. */
    LONG_NAME_FINGERPRINTS(Versions.V2),
    /** A manual logon leaves the strategy's cancel-on-disconnect setting and timer unchanged. */
    MANUAL_LOGON(Versions.V2),
    /** A replace that only lowers the quantity is exempt from the limit checks. */
    REDUCING_REPLACE_EXEMPTION(Versions.V2),
    /** The position rows that each strategy adds are counted against its share of the capacity. */
    ADDED_POSITION_COUNT(Versions.V2),
    /** An eighth of each capacity is reserved for the strategies that hold least. */
    CAPACITY_RESERVE(Versions.V2),
    /** Unanswered cancels are counted per session, and unanswered replaces per strategy. */
    UNANSWERED_REQUEST_COUNTS(Versions.V2),
    /** A bulk cancel sends a bounded number of cancels per entry. */
    BOUNDED_BULK_CANCEL(Versions.V2),
    /** A bulk cancel skips the orders that follow it, so its strategy's later requests do not wait for it. */
    CONCURRENT_BULK_CANCEL(Versions.V3),
    /** The later steps of a kill or bulk cancel are shorter while a session has a backlog. */
    PACED_CANCELS(Versions.V3),
    /** An order may have more pending replaces, and only pinned IDs count against the replace capacity. */
    LONG_REPLACE_CHAINS(Versions.V2),
    /** An order's settled IDs are doubly linked, and the superseded ones are marked evictable. */
    LINKED_REPLACE_CHAINS(Versions.V2),
    /** Each strategy's replace IDs are counted. */
    STRATEGY_ALIAS_COUNT(Versions.V2),
    /** A closed order deletes a bounded number of replace IDs, and later entries delete the rest. */
    BOUNDED_CHAIN_DELETION(Versions.V2),
    /** The event store hashes the events, instead of the state machine. */
    EVENT_STORE_DIGEST(Versions.V2),
    /** An unknown journal entry stops the replica, instead of raising an alarm. */
    UNKNOWN_ENTRY_STOP(Versions.V2),
    /** A venue break denies its session's new orders, instead of the whole group's. */
    SESSION_SCOPED_BREAKS(Versions.V2),
    /** Clearing the alarms does not end a venue break. */
    BREAKS_OUTLAST_CLEAR_ALARMS(Versions.V2),
    /** A logon to a session with a break drops no unanswered request as unsent. */
    BREAK_KEEPS_UNSENT_REQUESTS(Versions.V2),
    /** A connection entry of a removed session is ignored, instead of raising an alarm. */
    REMOVED_SESSION_ENTRIES(Versions.V2),
    /** A venue's report of a direct cancel is applied, instead of raising a break. */
    DIRECT_CANCEL_REPORT(Versions.V2),
    /** An execution of an earlier day also changes the opening quantity. */
    PREVIOUS_DAY_OPENING_QUANTITY(Versions.V2),
    /** An execution of a day that the journal has not opened is booked. */
    UNKNOWN_DAY_EXECUTIONS(Versions.V2),
    /** An execution that no position can take raises an alarm and is published. */
    UNBOOKED_EXECUTION_ALARM(Versions.V2),
    /** A bust or late fill of an account without a route raises an alarm. */
    MOVED_ACCOUNT_ALARM(Versions.V2),
    /** A topology change is refused if it redirects a session, or removes a session or route in use. */
    SESSION_CHANGE_VALIDATION(Versions.V2),
    /** A session's address and key generation can change during a trading day. */
    MID_DAY_VENUE_ADDRESS_CHANGE(Versions.V3),
    /** A topology change records the accounts and strategies that it moves between groups. */
    ACCOUNT_MOVE_TRACKING(Versions.V2),
    /** An implausible trading day needs confirmation, and an unused earlier day may be opened. */
    CORRECTABLE_TRADING_DAY(Versions.V2),
    /** Opening a day records the end of the previous one. */
    END_OF_DAY_RECORD(Versions.V2),
    /** A date that is not past, and that ends without a request or an execution, can be opened again. */
    UNUSED_DATE_STAYS_AVAILABLE(Versions.V3),
    /** Opening a day records whether its date is today's. */
    OPENING_DATE_RECORD(Versions.V3),
    /** A position load must name the current trading day and match its state. */
    POSITION_LOAD_DAY_CHECK(Versions.V2),
    /** Each group books its own part of a shared account's loaded position. */
    PER_GROUP_POSITION_LOAD(Versions.V2),
    /** A full allocation queue expires the requests of the strategies that have most. */
    FAIR_WAITING_QUEUE(Versions.V2),
    /** A limit change reviews a shared account's symbols one per step. */
    STEPWISE_SYMBOL_REVIEW(Versions.V2),
    /** A base row's review skips the symbol rows that have no deficit or demand. */
    SELECTIVE_SYMBOL_REVIEW(Versions.V2),
    /** The allocation timer reviews a bounded number of rows per entry. */
    BOUNDED_UNSETTLED_REVIEW(Versions.V2),
    /** The allocation timer skips a base row that has no deficit. */
    SETTLED_BASE_ROW_SKIP(Versions.V2),
    /** No equal share of a base row is granted if it would exclude too many symbols. */
    BOUNDED_SHARE_EXCLUSIONS(Versions.V2),
    /** New orders and replaces have a send deadline by default, which starts when they are journaled. */
    DEFAULT_SEND_DEADLINE(Versions.V3),
    /** Send deadlines follow the offset between two primaries' wall clocks, and a backward step of a primary's. */
    CLOCK_OFFSET_CORRECTION(Versions.V3),
    /** SESSION_UP is withheld while the session has a break, and sent when the break ends. */
    SESSION_UP_AFTER_BREAK(Versions.V3),
    /** A break of a connected session sends SESSION_DOWN. */
    SESSION_DOWN_AT_BREAK(Versions.V3),
    /** A halt withholds the unsent new orders and replaces in its scope. */
    HALT_WITHHOLDS_REQUESTS(Versions.V3),
    /** A withheld replace ends with REPLACE_REJECTED, and a withheld request's event names the cause. */
    UNSENT_REPLACE_REJECTION(Versions.V3),
    /** A replace that only lowers the quantity is exempt from the age check. */
    REDUCING_REPLACE_AT_ANY_AGE(Versions.V3),
    /** Like a cancel, a replace that only lowers the quantity is admitted during a halt or a venue outage. */
    REDUCING_REPLACE_DURING_HALT_OR_OUTAGE(Versions.V3),
    /** A loss of history that a venue or a group proves starts a journal generation, as a restore does. */
    RESTORE_AFTER_LOST_HISTORY(Versions.V3),
    /** A limit change of an account without a route is refused, because an account move would overwrite it. */
    LIMIT_CHANGE_NEEDS_ROUTE(Versions.V3),
    /** The filled notional of an account that has left the group exceeds no limit. */
    FORMER_ACCOUNT_NOTIONAL(Versions.V3),
    /** The alarm for an execution of a moved account names the command 'positions set'. */
    POSITIONS_SET_IN_ALARM(Versions.V3),
    /** The event of another day's execution has the negated client order ID, and its account, symbol and side. */
    NEGATED_PREVIOUS_DAY_ID(Versions.V3),
    /** A removed session stays logged on to receive busts, until it fails and its alarm is cleared. */
    RETIRED_SESSIONS(Versions.V3),
    /** A cache's checkpoint from an ended day without trading is valid until a day with trading has ended. */
    NON_TRADING_DAY_RECORD(Versions.V3),
    /** The stored event of every execution has its account, symbol and side. */
    NAMED_EXECUTIONS(Versions.V3),
    /** The amounts of a denial with INVALID_ORDER identify its cause, and its prices are marked as notional. */
    INVALID_ORDER_CAUSES(Versions.V3),
    /** A symbol keeps its reference price and band width, so that a command can move the price alone. */
    REFERENCE_PRICE_UPDATES(Versions.V3),
    /** An account can have the limits that are optional columns of the limits file. */
    OPTIONAL_LIMITS(Versions.V3),
    /** The firm and each strategy can have limits of their own. */
    SCOPE_LIMITS(Versions.V3),
    /** A symbol can have a multiplier and a currency, which scale its notional amounts. */
    SYMBOL_VALUATIONS(Versions.V3),
    /** A new order may have instructions, the time in force FOK, or the side SELL_SHORT, as may its executions. */
    EXTENDED_ORDER_TERMS(Versions.V3),
    /** The stored ack of a new order has its terms, and that of a cancel or replace identifies its order. */
    ORDER_TERMS_IN_ACKS(Versions.V3),
    /** The offset between journal time and Unix time is recorded at the start of each epoch. */
    WALL_CLOCK_OFFSETS(Versions.V3),
    /** The state machine runs the session layer of a venue that numbers its messages, as FIX does. */
    SEQUENCED_SESSIONS(Versions.V3),

    // Version 4: order reports and cancels.
    /** A sequenced session's report is journaled with both of its IDs, and with the order's state at the venue. */
    ORDER_STATE_ENTRIES(Versions.V4),
    /** A cancel of the gateway lasts until its order ends, with backoff. Only the venue's proof in a reject ends it. */
    PERSISTENT_CANCELS(Versions.V4),
    /** Each report is compared with its order, and a contradiction keeps the larger exposure. */
    ORDER_STATE_CHECKS(Versions.V4),
    /** A detached session's orders count in a kill and for self-trades, and keep their own valuation, which can rise. */
    DETACHED_ORDER_TRACKING(Versions.V4),
    /** A cancel finds the version of its order that works at the venue, also after a lost confirmation of a replace. */
    UNCONFIRMED_ORDER_VERSIONS(Versions.V4),
    /** A detach also ends the requests behind a confirmed close, and DAY_CLOSED is not sent in a reopened day. */
    DAY_CLOSE_COMPLETION(Versions.V4),
    /** A new order waits for its strategy's unfinished bulk cancel if it could trade with one of those orders. */
    CROSSING_ORDER_AWAITS_BULK_CANCEL(Versions.V4),
    /** With a spare session, self-trade prevention also counts the orders that cannot rest. */
    IMMEDIATE_ORDERS_IN_OWN_BOOKS(Versions.V4),

    // Version 4: FIX sessions.

    /** A message that is garbled on three connections consumes its number, with a break if it may affect an order. */
    UNREADABLE_MESSAGE_SKIP(Versions.V4),

    /** A venue whose own numbers continue gets gap fills if it requests a confirmed slot, and no order is resent. */
    GAP_FILL_OF_CONFIRMED_SLOTS(Versions.V4),

    /** A scheduled reset is accepted while no sent order is open, also from a Logout or on an open connection. */
    RESET_OF_IDLE_SESSION(Versions.V4),

    /** Every sequence reset between two connections raises RECONCILIATION_NEEDED. */
    ALARM_AT_EVERY_RESET(Versions.V4),

    /** A venue that refuses logons gets ResetSeqNumFlag after a cold start too, or at a resync without a break. */
    RESET_AFTER_REFUSED_LOGON(Versions.V4),

    /** The ID of a gateway's cancel counts the resets that have followed a request of their trading day. */
    UNIQUE_CANCEL_IDS(Versions.V4),

    /** A resend of orders awaits the unread reports. After a venue's outage, the first requested order is canceled instead. */
    NO_RESEND_OF_INTERRUPTED_SLOT(Versions.V4),

    /** A restore's replay skips reports only if the venue's first report is that of the backup's numbering. If that is unknown, it books the busts and corrections that the backup lacks. */
    REPLAY_NUMBERING_CHECK(Versions.V4),

    /** A restore abandons the backup's unanswered reset, which would discard the venue's reports of the lost history. */
    NO_PENDING_RESET_AFTER_RESTORE(Versions.V4),

    /** If reports were discarded, a resync or a detached session books the excess of each order's CumQty as one fill. */
    MISSED_FILL_RECOVERY(Versions.V4),

    /** A gap fill in a full slot window is followed by a TestRequest. */
    TEST_REQUEST_AFTER_GAP_FILL(Versions.V4),

    /** A replace that is gap-filled before any connection has written it is rejected, and its order stays. */
    UNWRITTEN_REPLACE_REJECTION(Versions.V4),

    /** A request that follows a cold start can end unsent, or move to a spare, before its session has logged on. */
    LATER_REQUESTS_AFTER_COLD_START(Versions.V4),

    /** A new order that a spare session will send is checked against the queue of that spare. */
    SPARE_QUEUE_ADMISSION(Versions.V4),

    /** SESSION_DOWN and SESSION_UP alternate, also with a spare, and a day that opens during an outage has SESSION_DOWN. */
    PAIRED_SESSION_EVENTS(Versions.V4),

    /** A connection ends if its venue sends Heartbeats or new reports, and confirms nothing of a resend for 5 s. */
    STALLED_RESEND_TIMEOUT(Versions.V4),

    /** A session whose recoveries have not ended within 5 s is down. */
    STALLED_RECOVERY_TIMEOUT(Versions.V4),

    /** An open session is down while its venue has sent nothing for a second after a request, despite a TestRequest. */
    SILENT_VENUE_TIMEOUT(Versions.V4),

    /** A Logout that refuses a logon consumes no inbound number. */
    UNCONSUMED_REFUSAL_NUMBER(Versions.V4),

    /** The orders that wait for a slot of a disconnected spare return to its main session. */
    RETURN_FROM_SPARE(Versions.V4),

    /** For 3 minutes, a new numbering skips the numbers of the orders that an earlier connection may still deliver. */
    STALE_NUMBER_SKIP(Versions.V4),

    /** A request that a halt or the setting "gap-fill" may have withheld counts as gap-filled if a recovery leaves it unanswered. */
    POSSIBLE_GAP_FILL_RECORD(Versions.V4),

    /** A late report of an ID that a since removed strategy has used on the current day is no break. */
    USED_IDS_OF_REMOVED_STRATEGY(Versions.V4),

    /** A rewind within 3 minutes of an unanswered ResetSeqNumFlag starts a resync, which leaves the break to the operator. */
    RESYNC_AFTER_DELAYED_RESET(Versions.V4),

    /** A detached order gets a final event. If a FIX venue may have discarded its fills, only their quantity or 'clear-breaks' releases it. */
    DETACHED_ORDER_OUTCOMES(Versions.V4),

    /** A detach carries the orders of a session in bounded steps. */
    BOUNDED_DETACH(Versions.V4),

    /** An idle spare with a fill of the current or the previous trading day logs on up to once a second while the day is open. */
    SPARE_BUST_POLLS(Versions.V4),

    /** A FIX session's throttle queue omits the unanswered requests that the venue has read. */
    THROTTLE_QUEUE_OF_UNREAD_REQUESTS(Versions.V4),

    // Version 4: commands, limits and allocations.

    /** A limits file is refused if an account's row has no value for a mode that is enabled. */
    EXPLICIT_MODE_END(Versions.V4),

    /** A permission can be removed only while the trading day is closed, which then cannot be reopened. */
    MID_DAY_PERMISSION_RETENTION(Versions.V4),

    /** An admin key can get another name only together with a generation that was never in use. */
    KEY_OWNER_CHANGE_NEEDS_GENERATION(Versions.V4),

    /** A cut is pending while a member's overdraft waits for the answer to an earlier request. */
    UNREPORTED_OVERDRAFT_IS_PENDING(Versions.V4),

    /** A working sell that is valued above the current band top follows a rise of its symbol's factor. */
    SELL_VALUATION_FOLLOWS_FACTOR(Versions.V4),

    /** An execution of an account that has left the group is kept apart, until its holder has booked it. */
    MOVED_EXECUTION_TRANSFER(Versions.V4),

    /** A group records the session IDs of the other groups. */
    SESSION_RESERVATIONS(Versions.V4),

    /** An unconfirmed restore can repeat a lost removal of routes and strategies, or share an account, while the day is open. */
    REMOVALS_AFTER_RESTORE(Versions.V4),

    /** A command's fingerprint omits what its client has derived from the group's state. */
    INPUT_FINGERPRINTS(Versions.V4),

    /** A change of working quantities reviews a position that is over a limit, even before its account is. */
    POSITION_EXCESS_REVIEW(Versions.V4),

    /** A SELF_TRADE denial counts towards a strategy's max_denials_per_second. */
    BREAKER_COUNTS_SELF_TRADES(Versions.V4),

    /** A limits file adds as many of its changes to the history as the history holds. */
    COMPLETE_LIMIT_HISTORY(Versions.V4),

    /** A symbol's row without a valuation is refused if the symbol has a multiplier or a currency. */
    EXPLICIT_VALUATION_END(Versions.V4),

    /** The limits count a late execution both as included in a loaded position and as additional to it. */
    LOAD_INCLUDES_LATE_EXECUTIONS(Versions.V4),

    /** The ID of a command whose result has been evicted is refused, instead of being applied again. */
    FORMER_COMMAND_IDS(Versions.V4),

    /** A move copies the closed day's filled notional of its account, which a corrected date continues. */
    MOVED_FILLED_NOTIONAL(Versions.V4),

    /** Opening today's date corrects a past date that was opened on the same day. */
    CORRECTION_OF_PAST_DATE(Versions.V4),

    /** A cancel or replace whose target may be an evicted ID is denied with TARGET_ID_EVICTED instead of UNKNOWN_ORDER. */
    EVICTED_ID_DENIAL(Versions.V4),

    /** The earlier send deadlines end if a new primary's clock is behind the journal's, and it has measured no offset. */
    DEADLINE_END_AT_CLOCK_SETBACK(Versions.V4),

    /** A member answers a recall for the firm's open notional only after it has visited every account. */
    COMPLETE_FIRM_RECALL(Versions.V4),

    /** A member that has not journaled an account's reduce-only mode learns of it from its home group's answer. */
    REDUCE_ONLY_IN_ANSWERS(Versions.V4),

    // Version 4: trading days and restores.
    /** A report of a mistyped date is one of an ended day, and its execution counts in the corrected day's notional. */
    CORRECTED_DATE_RECORD(Versions.V4),
    /** A date that is opened again refuses the resume points that may be of its earlier opening. */
    REOPENED_DATE_SEQUENCES(Versions.V4),
    /** A restore opens the lost days in the order of each session's orders, and none that has no order. */
    LOST_DAYS_BY_REPORT_ORDER(Versions.V4),
    /** Until a restore is confirmed, its fills follow each rise of their symbol's multiplier or exchange rate. */
    RECOVERED_FILL_REVALUATION(Versions.V4),
    /** A restore publishes the executions of a strategy that its backup lacks. */
    RECOVERED_FILL_EVENTS(Versions.V4),
    /** A session that 'accept-journal' has excused from a restore starts its replay at its first logon, also after the confirmation. */
    EXCUSED_SESSION_REPLAY(Versions.V4),
    /** When a restore opens a later day, it reserves and cancels the open orders of the FIX sessions that have not shown that day. */
    RESTORE_CANCELS_EARLIER_ORDERS(Versions.V4),
    /** A session that 'accept-journal' has excused from a restore can be removed, although its break remains. */
    EXCUSED_SESSION_REMOVAL(Versions.V4),
    /** A restore books an execution without an account or an order to its strategy's only account on that session. */
    ONLY_ACCOUNT_OF_LOST_ORDER(Versions.V4),
    /** A restore is not confirmed while its date, a fill's symbol or an account's position is in doubt. */
    RESTORE_DOUBTS_BLOCK_CONFIRMATION(Versions.V4),
    /** Until a restore is confirmed, the correction of the open date continues the filled notional of the date before. */
    REPEATED_DATE_CORRECTION(Versions.V4),
    /** A group keeps a copy of each account that it releases, from which the account's restored holder regains it. */
    RELEASED_ACCOUNT_COPIES(Versions.V4),
    /** A group records how often each of its accounts has moved, which shows a backup to predate a move. */
    ACCOUNT_MOVE_COUNTS(Versions.V4),
    /** Beyond a bound for the whole group, each strategy adds only one more range of shed IDs in a day. */
    SHARED_SHED_RANGE_BOUND(Versions.V4),

    // Version 4: storage, memory and keys.
    /** The positions of accounts that span groups have a lower capacity, because each can need rows for every group. */
    SHARED_POSITION_CAPACITY(Versions.V4),
    /** The interval between the recalls for a lasting deficit grows with the number of deficits. */
    PACED_DEFICIT_POLLS(Versions.V4),

    // Version 4: strategies' requests and events.
    /** A superseded instance is refused the previous day's events, whose outcomes it would take for its own. */
    SUPERSESSION_OUTLASTS_DAY(Versions.V4),
    /** A group that has never ended a day with trading accepts a cache's checkpoint from the start of an earlier day. */
    EMPTY_HISTORY_OF_NEW_GROUP(Versions.V4),
    /** Each strategy records whether it has kept all of its accounts since the trading day opened. */
    KEPT_ACCOUNTS_RECORD(Versions.V4),
    /** After a takeover, the grace periods of cancel-on-disconnect start only when strategies can log on. */
    GRACE_PERIOD_AWAITS_SERVICE(Versions.V4),
    /** An earlier day's execution for an account that its strategy has lost counts as a loss of the current day. */
    FORMER_ACCOUNT_EXECUTIONS(Versions.V4),
    /**
     * If a request that was overtaken during a slow lookup of its ID proves to be new, an order is denied, a replace is
     * denied if a later one of its order was admitted, and a cancel-all omits the later orders.
     */
    OVERTAKEN_REQUEST_DENIAL(Versions.V4),
    /** An observer can log on as a removed strategy that has events of the current day. */
    REMOVED_STRATEGY_OBSERVERS(Versions.V4),
    /** A yielding logon is refused while the strategy's own instance is logged on, or may be reconnecting after a takeover. */
    YIELDING_LOGON(Versions.V4),
    /** A removed strategy's late execution has an event, if its account has stayed in the group. */
    REMOVED_STRATEGY_EXECUTIONS(Versions.V4),
    /** The stored ack of a replace has its total quantity. */
    REPLACE_QUANTITY_IN_ACKS(Versions.V4),

    // Version 4: executions.
    /** A FIX execution is booked to the order behind any of its ClOrdIDs, after a search of the history if necessary. */
    EXECUTIONS_BY_ORDER(Versions.V4),
    /** A removed session that has failed ends with a detach of its venue, instead of with any clearing of the alarms. */
    EXPLICIT_END_OF_RETIRED_SESSION(Versions.V4),
    ;

    private final int version;

    Rule(int version) {
        this.version = version;
    }

    public int getVersion() {
        return version;
    }
}
