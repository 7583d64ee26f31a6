"""Write the configuration, keys and fault schedule of a run into a directory that every host gets a copy of."""

import argparse
import bisect
import itertools
import json
import random
import re
import secrets
import shutil
from collections.abc import Iterator
from pathlib import Path

from . import promise_check
from .faults import ACTIONS, SITE_ACTIONS
from .plan import (
    CONFIGURATION_FILE,
    GATEWAY_PORT_NAMES,
    INITIAL_CONFIGURATION_FILE,
    Fault,
    Gateway,
    Load,
    Plan,
    ReleaseChange,
    RunError,
    Venue,
    create_empty_directory,
    run_rakestone,
)

ACCOUNTS_PER_STRATEGY = 2
UNREACHABLE_POSITION = 10**9
BINDING_POSITION = 800
LIMITED_STRATEGY_INTERVAL = 20
"""The last account of each strategy whose ID is a multiple of this has a position limit that binds."""


def parse_list(text: str) -> list[str]:
    return [item for item in text.split(",") if item]


def parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def parse_timed_fault(text: str) -> tuple[int, str, str | None]:
    match = re.fullmatch(r"(\d+)=(\w+)(?::(.+))?", text)
    if not match or match[2] not in ACTIONS:
        raise argparse.ArgumentTypeError(f"{text!r} is not SECONDS=ACTION[:SITE] with one of {', '.join(ACTIONS)}")
    return int(match[1]), match[2], match[3]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directory", type=Path)
    for role in ("gateway", "venue", "load"):
        parser.add_argument(f"--{role}-hosts", type=parse_list, required=True, metavar="HOST,...")
    parser.add_argument("--learner-hosts", type=parse_list, default=[], metavar="HOST,...", help="of each group")
    parser.add_argument("--sites", type=parse_list, default=[], metavar="SITE,...", help="one for each gateway host")
    parser.add_argument("--voters", type=int, choices=(3, 5), default=3, help="voters of each group")
    parser.add_argument("--layout", choices=("shared", "per-venue", "per-account"), default="shared")
    parser.add_argument("--venue-protocol", choices=("simulated", "fix", "ouch"), default="simulated")
    parser.add_argument("--fix-acceptor", choices=("quickfixj", "lean"), default="quickfixj")
    parser.add_argument("--fix-spares", action="store_true", help="give each FIX pool a standby session")
    parser.add_argument("--durability", choices=("disk", "memory"), default="disk")
    for option, default, description in (
        ("--groups", 2, "groups of the per-account layout"),
        ("--venues", 4, "simulated venues"),
        ("--sessions", 1, "sessions of all venues, divided by their rates; each pool has at least one"),
        ("--strategies", 60, "strategies of all load hosts"),
        ("--symbols", 3000, "symbols"),
        ("--rate", 200_000, "requests per second of all load hosts"),
        ("--duration", 60, "seconds of load"),
        ("--seed", 1, "seed of the requests and the fault schedule"),
        ("--fault-interval", 15, "seconds between the starts of two faults, and before the first"),
        ("--fault-duration", 3, "seconds until a fault is undone"),
        ("--disk-iops", 1000, "reads, and writes, per second during COLD_SLOW_DISK"),
        ("--first-port", 7000, "lowest port"),
    ):
        parser.add_argument(option, type=parse_count, default=default, metavar="N", help=description)
    parser.add_argument("--faults", type=parse_list, default=[], metavar="ACTION,...", help=", ".join(ACTIONS))
    parser.add_argument(
        "--fault-at",
        type=parse_timed_fault,
        action="append",
        default=[],
        metavar="SECONDS=ACTION[:SITE]",
        help="instead of --faults; a fault of the first group, or of a site",
    )
    parser.add_argument("--set-venue", action="append", default=[], metavar="KEY=VALUE", help="each venue's switch")
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE", help="a TOML assignment")
    parser.add_argument("--load-option", action="append", default=[], help="an option of 'rakestone load'")
    parser.add_argument("--last-fault-time", type=parse_count, metavar="N", help="leave later times to your own faults")
    parser.add_argument("--upgrade-from", metavar="LAUNCHER", help="start with it; upgrade, roll back and upgrade")
    parser.add_argument("--promise-check", action="store_true", help="run tools/promise-check on the venues' host")
    parser.add_argument("--history", action="store_true", help="record the history, which 'report' verifies")


def execute_command(arguments: argparse.Namespace) -> int:
    validate_arguments(arguments)
    plan = create_plan(arguments)
    directory = arguments.directory
    create_empty_directory(directory)
    try:
        configuration = "\n".join(format_configuration(plan, arguments))
        if arguments.upgrade_from:
            (directory / INITIAL_CONFIGURATION_FILE).write_text(configuration)
            configuration = format_table("", tls="off") + configuration
        (directory / CONFIGURATION_FILE).write_text(configuration)
        write_reference_data(directory, arguments)
        run_rakestone(directory, "format", *plan.gateways[0].options)  # Generates the keys.
    except RunError:
        shutil.rmtree(directory)
        raise
    shutil.rmtree(directory / "data")
    plan.write_file(directory)
    print(f"{plan.description}: {len(plan.hosts)} hosts, {len(plan.faults)} faults")
    return 0


def validate_arguments(arguments: argparse.Namespace) -> None:
    if not (arguments.gateway_hosts and arguments.venue_hosts and arguments.load_hosts):
        raise RunError("--gateway-hosts, --venue-hosts and --load-hosts must not be empty")
    if unknown_actions := set(arguments.faults) - set(ACTIONS):
        raise RunError(f"--faults has {sorted(unknown_actions)}; expected {', '.join(ACTIONS)}")
    if arguments.faults and not arguments.fault_duration + 2 <= arguments.fault_interval <= arguments.duration / 2:
        raise RunError(
            f"--fault-interval {arguments.fault_interval} must be from --fault-duration + 2 to half of --duration"
        )
    if arguments.sites and len(arguments.sites) != len(arguments.gateway_hosts):
        raise RunError(f"--sites {arguments.sites} needs one site for each of {arguments.gateway_hosts}")
    if arguments.upgrade_from and (arguments.voters != 3 or arguments.learner_hosts):
        raise RunError("--upgrade-from needs --voters 3 and no --learner-hosts")
    validate_timed_faults(arguments)
    last_change_time_s = max((change.time_s for change in list_release_changes(arguments)), default=0)
    if (missing_s := last_change_time_s + arguments.fault_interval - get_load_duration_s(arguments)) > 0:
        raise RunError(f"--duration {arguments.duration} must be at least {arguments.duration + missing_s}")
    if arguments.promise_check and (len(arguments.venue_hosts + arguments.load_hosts) > 2 or arguments.history):
        raise RunError("--promise-check needs one venue host, one load host and no --history")
    if len(arguments.load_hosts) > min(arguments.strategies, len(set(arguments.load_hosts))):
        raise RunError(f"--load-hosts {arguments.load_hosts} must be distinct, and at most --strategies")


def validate_timed_faults(arguments: argparse.Namespace) -> None:
    if set(arguments.faults) & set(SITE_ACTIONS):
        raise RunError(f"--faults {arguments.faults} names no site; use --fault-at for {', '.join(SITE_ACTIONS)}")
    if arguments.fault_at and (arguments.faults or arguments.upgrade_from):
        raise RunError("--fault-at excludes --faults and --upgrade-from")
    min_time_s = 2
    for time_s, action, site in sorted(arguments.fault_at, key=lambda fault: fault[0]):
        sites = [] if action in SITE_ACTIONS else [None]
        if action in (*SITE_ACTIONS, "TRANSFER_PRIMARY"):
            sites += sorted(set(arguments.sites))
        if site not in sites:
            raise RunError(f"--fault-at {time_s}={action} has the site {site}; expected one of {sites}")
        duration_s = 0 if action == "TRANSFER_PRIMARY" else arguments.fault_duration
        if not min_time_s <= time_s <= arguments.duration - duration_s:
            raise RunError(f"--fault-at {time_s} must be from {min_time_s} to {arguments.duration - duration_s}")
        min_time_s = time_s + duration_s + 2


def create_plan(arguments: argparse.Namespace) -> Plan:
    group_count = {"shared": 1, "per-venue": arguments.venues, "per-account": arguments.groups}[arguments.layout]
    group_ids = list(range(1, group_count + 1))
    ports = itertools.count(arguments.first_port, len(GATEWAY_PORT_NAMES))
    gateway_hosts = itertools.cycle(arguments.gateway_hosts)
    sites = dict(zip(arguments.gateway_hosts, arguments.sites, strict=False))
    venue_hosts = itertools.cycle(arguments.venue_hosts)
    gateways = [
        Gateway(group_id, replica_id, host, next(ports), sites.get(host), replica_id >= arguments.voters)
        for group_id in group_ids
        for replica_id, host in enumerate(
            [*itertools.islice(gateway_hosts, arguments.voters), *arguments.learner_hosts]
        )
    ]
    venues = [
        Venue(
            f"VENUE{number}", next(venue_hosts), next(ports), [number] if arguments.layout == "per-venue" else group_ids
        )
        for number in range(1, arguments.venues + 1)
    ]
    load_options = [f"--{name}={getattr(arguments, name)}" for name in ("rate", "seed")]
    load_options.append(f"--duration={get_load_duration_s(arguments)}")
    session_count = sum(
        len(venue.group_ids) * compute_pool_size(arguments, venue_id, venue) for venue_id, venue in enumerate(venues, 1)
    )
    is_fix = arguments.venue_protocol == "fix"
    return Plan(
        f"layout={arguments.layout} groups={group_count} voters={arguments.voters} sessions={session_count}"
        f" protocol={arguments.venue_protocol}{f'/{arguments.fix_acceptor}' if is_fix else ''}"
        f" strategies={arguments.strategies} symbols={arguments.symbols} rate={arguments.rate} seed={arguments.seed}",
        arguments.duration,
        get_load_duration_s(arguments),
        load_options + arguments.load_option + (["--history"] if arguments.history else []),
        arguments.disk_iops,
        is_fix and arguments.fix_acceptor == "quickfixj",
        gateways,
        venues,
        split_strategies(arguments.load_hosts, next(ports), arguments.strategies, count_recorders(arguments)),
        list_timed_faults(arguments) or draw_faults(arguments, group_ids),
        arguments.upgrade_from,
        list_release_changes(arguments),
        arguments.seed if arguments.promise_check else None,
    )


def compute_pool_size(arguments: argparse.Namespace, venue_id: int, venue: Venue) -> int:
    """The rate of venue N is proportional to 1 / N."""
    share = 1 / venue_id / sum(1 / number for number in range(1, arguments.venues + 1))
    return max(1, round(int(arguments.sessions) * share / len(venue.group_ids)))


def count_recorders(arguments: argparse.Namespace) -> int:
    """Return the number of strategies, from ID 1, that the promise check runs instead of the load."""
    return promise_check.STRATEGY_COUNT if arguments.promise_check else 0


def get_load_duration_s(arguments: argparse.Namespace) -> int:
    return int(arguments.duration) - (promise_check.NEXT_DAY_DURATION_S if arguments.promise_check else 0)


def list_release_changes(arguments: argparse.Namespace) -> list[ReleaseChange]:
    """The changes alternate with the first faults, so these affect groups of mixed releases."""
    steps = itertools.product((False, True, False), range(3)) if arguments.upgrade_from else ()
    return [
        ReleaseChange((2 * index + 1) * arguments.fault_interval, replica_id, is_rollback)
        for index, (is_rollback, replica_id) in enumerate(steps)
    ]


def split_strategies(hosts: list[str], port: int, strategy_count: int, recorder_count: int) -> list[Load]:
    """Balance requests and connections, with equal weight. The rate of strategy N is proportional to 1 / N."""
    rates = [1 / number for number in range(1, strategy_count + 1)]
    mean_rate = sum(rates) / strategy_count
    cumulative_weights = list(itertools.accumulate(rate + mean_rate for rate in rates))
    loads = []
    last_id = recorder_count
    for number, host in enumerate(hosts[:-1], start=1):
        first_id = last_id + 1
        last_id = max(first_id, bisect.bisect(cumulative_weights, cumulative_weights[-1] * number / len(hosts)))
        loads.append(Load(host, port, first_id, last_id))
    return [*loads, Load(hosts[-1], port, last_id + 1, strategy_count)]


def list_timed_faults(arguments: argparse.Namespace) -> list[Fault]:
    return [Fault(time_s, arguments.fault_duration, action, 1, site) for time_s, action, site in arguments.fault_at]


def draw_faults(arguments: argparse.Namespace, group_ids: list[int]) -> list[Fault]:
    """Every action is applied to every group before any is repeated."""
    generator = random.Random(arguments.seed)
    targets = list(itertools.product(arguments.faults, group_ids))
    generator.shuffle(targets)
    interval_s = arguments.fault_interval
    last_time_s = min(arguments.last_fault_time or arguments.duration, arguments.duration - interval_s)
    change_times_s = {change.time_s for change in list_release_changes(arguments)}
    times_s = sorted({*range(interval_s, last_time_s + 1, interval_s)} - change_times_s)
    return [
        Fault(round(time_s + generator.random(), 3), arguments.fault_duration, action, group_id)
        for time_s, (action, group_id) in zip(times_s, itertools.cycle(targets), strict=False)
    ]


def list_accounts(arguments: argparse.Namespace, strategy_id: int) -> list[str]:
    if strategy_id <= count_recorders(arguments):
        return [f"ACCOUNT{strategy_id}"]
    return [f"ACCOUNT{strategy_id}-{number}" for number in range(1, ACCOUNTS_PER_STRATEGY + 1)]


def assign_accounts(arguments: argparse.Namespace, group_ids: list[int]) -> dict[int, list[str]]:
    """Give each strategy's accounts to the group that has the fewest requests so far."""
    accounts: dict[int, list[str]] = {group_id: [] for group_id in group_ids}
    weights = dict.fromkeys(group_ids, 0.0)
    for strategy_id in range(1, arguments.strategies + 1):
        group_id = min(weights, key=weights.__getitem__)
        weights[group_id] += 1 / strategy_id
        accounts[group_id] += list_accounts(arguments, strategy_id)
    return accounts


def format_table(name: str, /, **values: object) -> str:
    header = f"[[{name}]]\n" if name else ""
    return header + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


def format_configuration(plan: Plan, arguments: argparse.Namespace) -> Iterator[str]:
    files = {"key_directory": "keys", "symbols_file": "symbols.csv", "limits_file": "limits.csv"}
    yield format_table("", version=1, cluster_id=secrets.randbits(52) + 1, durability=arguments.durability, **files)
    yield from arguments.set
    if arguments.venue_protocol == "fix" and not any("kill_frozen_primary" in line for line in arguments.set):
        yield "gateway.kill_frozen_primary = false"  # PAUSE tests a primary that resumes.
    for gateway in plan.gateways:
        if gateway.replica_id == 0:
            yield format_table("groups", id=gateway.group_id)
        addresses = {f"{name}_address": f"{gateway.host}:{gateway.get_port(name)}" for name in GATEWAY_PORT_NAMES}
        table_name = "groups.learners" if gateway.is_learner else "groups.replicas"
        yield format_table(table_name, **addresses, data_directory=f"data/{gateway.name}")
    session_ids = itertools.count(1)
    for venue_id, venue in enumerate(plan.venues, start=1):
        yield from format_venue(arguments, venue_id, venue)
        for group_id, accounts in assign_accounts(arguments, venue.group_ids).items():
            pool = {"venue": venue.name, "group": group_id}
            routes = {"accounts": accounts} if arguments.layout == "per-account" else {}
            for session_id in itertools.islice(session_ids, compute_pool_size(arguments, venue_id, venue)):
                yield format_table("sessions", id=session_id, **pool, **routes)
                if arguments.venue_protocol == "fix":
                    yield "[sessions.fix]\n" + format_table("", sender_comp_id=f"FIRM{session_id}")
                elif arguments.venue_protocol == "ouch":
                    yield "[sessions.ouch]\n" + format_table("", username=f"U{session_id}")
            if arguments.venue_protocol == "fix" and arguments.fix_spares:
                yield format_table("sessions", id=next(session_ids), **pool)
                yield "[sessions.fix]\n" + format_table("", sender_comp_id=f"SPARE{session_id}", spare_for=session_id)
    yield format_table("admin_keys", id=1, name="operate", role="operate")
    for strategy_id in range(1, arguments.strategies + 1):
        yield format_table("strategies", id=strategy_id, accounts=list_accounts(arguments, strategy_id))


def format_venue(arguments: argparse.Namespace, venue_id: int, venue: Venue) -> Iterator[str]:
    protocol = arguments.venue_protocol
    values = {"cancel_address": f"{venue.host}:{venue.port + 1}"} if protocol == "simulated" else {"protocol": protocol}
    values |= {"address": f"{venue.host}:{venue.port}", "data_directory": f"data/{venue.name}"}
    yield format_table("venues", id=venue_id, name=venue.name, **values)
    switches: dict[str, object] = dict(promise_check.VENUE_SWITCHES) if arguments.promise_check else {}
    if protocol == "fix":
        yield "[venues.fix]\n" + format_table("", target_comp_id=venue.name, sequence_reset="logon", tls="off")
        if arguments.fix_acceptor == "lean":  # Earlier releases lack the key.
            switches["fix_acceptor"] = "lean"
    elif protocol == "ouch":
        accounts = assign_accounts(arguments, [1])[1]
        group_ids = [f"{account}={number}" for number, account in enumerate(accounts, start=1)]
        dates = {"time_zone": "UTC", "announce_trading_day": True}
        yield "[venues.ouch]\n" + format_table("", capacity="principal", group_ids=group_ids, **dates)
    yield "[venues.simulator]\n" + format_table("", **switches)
    yield from arguments.set_venue


def write_reference_data(directory: Path, arguments: argparse.Namespace) -> None:
    generator = random.Random(arguments.seed)
    with (directory / "symbols.csv").open("w") as file:
        file.write("symbol,reference_price,tick_size,lot_size\n")
        for number in range(1, arguments.symbols + 1):
            if arguments.promise_check and number <= promise_check.SYMBOL_COUNT:
                file.write(f"SYM{number},100,0.01,1\n")
            else:
                file.write(f"SYM{number},{10 * 50 ** generator.random():.2f},0.01,100\n")
    with (directory / "limits.csv").open("w") as file:
        file.write("account,symbol,max_gross_notional,max_long_position,max_short_position,")
        file.write("max_orders_per_second,max_order_quantity,max_order_notional\n")
        for strategy_id in range(1, arguments.strategies + 1):
            accounts = list_accounts(arguments, strategy_id)
            max_rate = min(2 * arguments.rate // strategy_id + 1000, 1_000_000)
            for account in accounts:
                is_limited = strategy_id % LIMITED_STRATEGY_INTERVAL == 0 and account == accounts[-1]
                position = BINDING_POSITION if is_limited else UNREACHABLE_POSITION
                file.write(f"{account},*,{10**14},{position},{position},{max_rate},10000,1000000\n")
