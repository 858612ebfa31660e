// Draws `GET /v1/status` once a second. It changes nothing on the node.

/** As in `tidewire status`, and in the alerts. */
const CLOCK_TOLERANCE_MS = 10_000;
const POOL_NEARLY_FULL = 0.85;
const PROMISED_MS = 10_000;
/** With fewer, overhead would only show what idle links cost. */
const TRANSACTIONS_MIN = 100;
const REASONS_MAX = 3;

const KINDS = {
  transactions: "The first copy of each transaction",
  duplicates: "Transactions that the node held already",
  framing: "Lengths and headers around transactions",
  announcements: "Short IDs of new transactions",
  requests: "Requests for transactions",
  probes: "Fingerprints of the pool, which also keep links alive",
  fingerprints: "Narrowing down where two pools differ",
  sketches: "Sketches and filters, to fetch the difference",
  control: "Greetings, subscriptions and credit",
  addresses: "Where listeners are",
  transport: "Handshakes and encryption",
};

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;
const percent = (share) => `${Math.floor(100 * share)}%`;

function scaled(number, step, units) {
  let at = 0;
  for (; number >= step && at < units.length - 1; at++) number /= step;
  return `${number.toFixed(at ? 1 : 0)} ${units[at]}`;
}
const size = (bytes) => scaled(bytes, 1024, ["B", "KiB", "MiB", "GiB", "TiB"]);
const bandwidth = (bytes, ms) => scaled((8000 * bytes) / Math.max(ms, 1), 1000, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"]);

/** Its two largest units, like `2h 5m`. */
function time(ms) {
  const units = [[ms / 864e5, "d"], [(ms / 36e5) % 24, "h"], [(ms / 6e4) % 60, "m"], [(ms / 1e3) % 60, "s"]];
  const first = units.findIndex(([number, unit]) => number >= 1 || unit === "s");
  return units.slice(first, first + 2).map(([number, unit]) => Math.floor(number) + unit).join(" ");
}

/** The age that this share of the recent arrivals was within. */
function within(ages, share) {
  let left = share * sum(ages.map((bucket) => bucket.transactions));
  const { up_to_ms } = ages.find((bucket) => (left -= bucket.transactions) <= 0);
  return up_to_ms == null ? `over ${delay(ages.at(-2).up_to_ms)}` : `≤ ${delay(up_to_ms)}`;
}

/** What an operator should look into, though the node may be ready. */
function warnings({ reachable, address, pins, clock_ahead_ms, damage_found, disk_bytes, max_disk_bytes, needed_disk_bytes }) {
  const side = clock_ahead_ms > 0 ? "ahead of" : "behind";
  return [
    reachable === false && `Peers cannot dial it${address ? ` at ${address}` : ""}. Check the advertised address, the firewall and any NAT.`,
    ...pins.filter((pin) => !pin.linked).map((pin) => `It has no link to its pinned peer ${pin.peer.split("@").pop()}.`),
    Math.abs(clock_ahead_ms) > CLOCK_TOLERANCE_MS && `Its clock is ${time(Math.abs(clock_ahead_ms))} ${side} most of its peers'.`,
    damage_found > 0 && "It has found damage on its disk since it started. The log has the details.",
    disk_bytes > POOL_NEARLY_FULL * max_disk_bytes && "Its pool is nearly as large as it may be.",
    needed_disk_bytes > max_disk_bytes && `Its pool will fill up if this traffic lasts. That needs ${size(needed_disk_bytes)}.`,
  ].filter(Boolean);
}

function judge(status) {
  const doubts = warnings(status);
  if (status.busy) return ["bad", "Busy", [sentence(`it is turning submissions away: ${status.busy}`), ...doubts]];
  if (status.not_ready) return ["doubt", status.catch_up ? "Catching up" : "Not ready", [sentence(status.not_ready), ...doubts]];
  const lacks = status.may_lack.map(({ reason, from_ms, to_ms }) => sentence(`it refuses digests from ${clock(from_ms)} to ${clock(to_ms)}: ${reason}`));
  doubts.unshift(...lacks.slice(0, REASONS_MAX), ...(lacks.length > REASONS_MAX ? [`The status has ${lacks.length - REASONS_MAX} more such reasons.`] : []));
  if (doubts.length) return ["doubt", "Ready, but needs a look", doubts];
  const isAlone = status.links.length === 0;
  return ["good", "Ready", [isAlone ? "It is a network of one, and has room." : "It has peers, has caught up with them, and has room."]];
}

function showVerdict(tone, title, lines, more) {
  document.title = `${title} · Tidewire`;
  show(byId("verdict"), h(`div.answer.${tone}`, h("h2", { "aria-live": "polite" }, title), lines.map((line) => h("p", line)), more));
}

function catchUp({ duration_ms, fetched, lacking }) {
  const share = fetched / Math.max(fetched + lacking, 1);
  const leftMs = fetched ? (lacking * duration_ms) / fetched : 0;
  const left = leftMs >= 1000 ? `, about ${time(leftMs)} left` : "";
  return [bar("doubt", share), h("p", `The catch-up is at ${percent(share)}: ${count(fetched)} of ${count(fetched + lacking)} fetched in ${time(duration_ms)}${left}.`)];
}

function figures({ recent, transactions, disk_bytes, max_disk_bytes }) {
  const rate = (1000 * recent.transactions) / Math.max(recent.duration_ms, 1);
  const perSecond = (bytes) => bandwidth(bytes, recent.duration_ms);
  const [overhead, overheadNote] = recent.transactions < TRANSACTIONS_MIN
    ? [perSecond(recent.overhead_bytes), "beyond the transactions themselves"]
    : [`${(recent.overhead_bytes / recent.transactions).toFixed(1)} B`, "for each transaction received"];
  const [delivery, deliveryNote] = recent.transactions
    ? [within(recent.ages, 0.99), `half of them ${within(recent.ages, 0.5)}`]
    : ["–", "nothing has come lately"];
  return [
    ["Transactions/s", rate < 10 ? rate.toFixed(1) : count(rate), `${perSecond(recent.received_bytes)} in, ${perSecond(recent.sent_bytes)} out`],
    ["Delivery time, p99", delivery, deliveryNote],
    ["Overhead", overhead, overheadNote],
    ["In the pool", count(transactions), `${size(disk_bytes)} of ${size(max_disk_bytes)}`],
  ].map(([title, value, note]) => h("div", h("h3", title), h("strong", value), h("p.note", note)));
}

/** Across in per cent and down in pixels, so that the text keeps its size at any width. */
function delivery({ ages, transactions, duration_ms }) {
  const [floor, tallest, width] = [288, 250, 100 / ages.length];
  const most = Math.max(1, ...ages.map((bucket) => bucket.transactions));
  const column = ({ up_to_ms, transactions: number }, at) => {
    const height = number && Math.max(2, (tallest * number) / most);
    const edge = `${(at + 1) * width}%`;
    const tone = (up_to_ms ?? Infinity) > PROMISED_MS ? "doubt" : "blue";
    return h("g",
      h(`rect.${tone}`, { x: `${(at + 0.06) * width}%`, width: `${0.88 * width}%`, y: floor - height, height }),
      number >= transactions / 100 && number > 0 && h("text.wide-only", { x: `${(at + 0.5) * width}%`, y: floor - height - 6 }, percent(number / transactions)),
      at % 2 === 0 && up_to_ms != null && [h("line", { x1: edge, x2: edge, y1: floor, y2: floor + 6 }), h("text", { x: edge, y: floor + 20 }, delay(up_to_ms))],
      up_to_ms === PROMISED_MS && [h("line.limit", { x1: edge, x2: edge, y1: 20, y2: floor }), h("text", { x: edge, y: 12 }, "promised: 99% in 10 s")]);
  };
  const label = { role: "img", "aria-label": "How many transactions arrived at each age" };
  return [
    h("svg.histogram", label, h("line", { x2: "100%", y1: floor, y2: floor }), ages.map(column)),
    h("p.note", `The age on arrival of the ${plural(transactions, "transaction")} of the last ${time(duration_ms)}. It counts from the client's stamp, unless that is far older than those that came with it. A catch-up shows here too.`),
  ];
}

function traffic({ received_by_kind, overhead_bytes, transactions, duration_ms }) {
  const row = ([kind, meaning]) => {
    const bytes = received_by_kind[kind] ?? 0;
    return h("tr",
      h("td", { title: meaning }, kind),
      h("td", kind !== "transactions" && bar("blue", bytes / Math.max(overhead_bytes, 1))),
      h("td.number", bandwidth(bytes, duration_ms)),
      h("td.number", transactions < TRANSACTIONS_MIN ? "–" : `${(bytes / transactions).toFixed(1)} B`));
  };
  const headings = h("tr", h("th", "Kind"), h("th", "Share of overhead"), h("th.number", "Rate"), h("th.number", "Each"));
  return h("table", headings, Object.entries(KINDS).map(row));
}

function peers({ links, peers: counts, known_addresses, bans }) {
  const tally = [
    `${counts.outbound} of ${counts.outbound_wanted} outbound`,
    counts.inbound_max > 0 && `${counts.inbound} of ${counts.inbound_max} inbound`,
    `${plural(known_addresses, "listener")} known`,
    bans > 0 && plural(bans, "ban"),
  ];
  // By age within each role, since an order by round trip would never keep still.
  const rank = (link) => 4 * link.upstream + 2 * link.downstream + (link.dialled != null);
  const sorted = [...links].sort((one, other) => rank(other) - rank(one) || one.id - other.id);
  const longest = Math.max(100, ...links.map((link) => link.round_trip_ms));
  const row = (link) => h("tr",
    h("td", link.dialled ?? link.remote ?? "unknown"),
    h("td.wide-only", h("code", { title: link.key }, link.key.slice(0, 8))),
    h("td.faint", link.dialled ? "out" : "in"),
    h("td", link.upstream && h("span.mark.blue", "upstream"), " ", link.downstream && h("span.mark.plain", "downstream"), " ", link.pinned && h("span.mark.good", "pinned")),
    h("td.number", `${link.round_trip_ms} ms`),
    h("td.wide-only", bar("plain", link.round_trip_ms / longest)),
    [time(link.age_ms), size(link.received_bytes), size(link.sent_bytes)].map((text) => h("td.number.wide-only", text)));
  const headings = h("tr",
    h("th", "Peer"), h("th.wide-only", "Key"), h("th", "Link"), h("th", "Role"), h("th.number", "Round trip"), h("th.wide-only"),
    ["Age", "Received", "Sent"].map((text) => h("th.number.wide-only", text)));
  return [
    h("p", sentence(tally.filter(Boolean).join(", "))),
    links.length > 0 && [
      h("div.scrolls", h("table", headings, sorted.map(row))),
      h("p.note", "Upstream peers pass every new transaction on to this node, as it does to its downstream peers. The other links serve to compare pools, and to send submissions on their way."),
    ],
  ];
}

/** A timestamp as a time of day, by the reader's zone. */
const clock = (ms) => (ms ? new Date(ms).toLocaleTimeString() : "any time");

function gaps({ gaps: all }) {
  const row = (gap) => h("tr",
    h("td", gap.address ?? (gap.peer ? "inbound" : "unknown")),
    h("td", gap.peer && h("code", { title: gap.peer }, gap.peer.slice(0, 8))),
    h("td", { title: `${gap.from_ms} to ${gap.to_ms ?? "no end"}` }, `${clock(gap.from_ms)} to ${clock(gap.to_ms)}`),
    h("td.number", time(gap.age_ms)),
    h("td", gap.cause.replace("_", " ")));
  const headings = h("tr", h("th", "Peer"), h("th", "Key"), h("th", "Created from"), h("th.number", "Age"), h("th", "Cause"));
  return [
    h("div.scrolls", h("table", headings, all.map(row))),
    h("p.note", "These peers have left, and may have held transactions that this node lacks. Bring one back, import its folder, or accept the loss with ", h("code", "tidewire forget gaps"), "."),
  ];
}

function showStatus(status) {
  const listening = status.address ? `listens as ${status.address}` : "only dials";
  show(byId("identity"), h("code", { title: status.key }, status.key.slice(0, 8)), ` · ${listening} · version ${status.version} · up ${time(status.uptime_ms)}`);
  showVerdict(...judge(status), status.catch_up && catchUp(status.catch_up));
  show(byId("figures"), figures(status));
  show(byId("delivery"), delivery(status.recent));
  show(byId("traffic"), traffic(status.recent));
  show(byId("gaps"), gaps(status));
  byId("gaps").parentNode.hidden = status.gaps.length === 0;
  show(byId("peers"), peers(status));
  byId("details").hidden = false;
}

/** The status and the document of the node's answer, or a status of 0 if there was none. */
async function ask(token) {
  try {
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const response = await fetch("v1/status", { headers, cache: "no-store", signal: AbortSignal.timeout(5000) });
    return [response.status, await response.json()];
  } catch {
    return [0, null];
  }
}

let answeredAt = null;

async function refresh() {
  const token = sessionStorage.getItem("token");
  const [code, body] = await ask(token);
  byId("login").hidden = code !== 401;
  byId("details").classList.toggle("stale", code !== 200);
  if (code === 200) {
    answeredAt = Date.now();
    showStatus(body);
  } else if (code === 401) {
    showVerdict("plain", "This node needs its token", [token ? "That is not the token." : "It is in the file that the setting api-token-file names."]);
  } else {
    const reason = body?.detail ? sentence(body.detail) : "The node has stopped, or cannot be reached from here.";
    showVerdict("bad", "No answer", [reason, ...(answeredAt ? [`What is shown below is ${time(Date.now() - answeredAt)} old.`] : [])]);
  }
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  byId("token").value = "";
});
poll(1000, refresh);
