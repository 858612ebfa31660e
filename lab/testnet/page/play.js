// Draws the playground's `/state` ten times a second, and posts what is clicked.

const [WIDTH, HEIGHT] = [680, 560];

let state = null;
let chosenNode = 0;
/** The number of the payment on the map, or null for the latest. */
let chosenPayment = null;

const holders = (payment) => payment.arrivals_ms.filter((ms) => ms != null);
const shownPayment = () => state.payments.find((payment) => payment.number === chosenPayment) ?? state.payments[0];

function health({ is_running, transactions, not_ready }) {
  if (!is_running) return ["bad", "down"];
  if (transactions == null) return ["doubt", "no answer"];
  return not_ready ? ["doubt", "not ready"] : ["good", "ready"];
}

/** Each node's bearing from the centre. Each side of the cut has half of a ring, and each region keeps together. */
function bearings() {
  const angles = [];
  for (const isEast of [false, true]) {
    const side = [...state.nodes.keys()].filter((node) => state.nodes[node].is_east === isEast);
    side.sort((one, other) => state.nodes[other].region.localeCompare(state.nodes[one].region));
    side.forEach((node, at) => (angles[node] = ((isEast ? 1 : -1) * Math.PI * (at + 0.75)) / (side.length + 0.5)));
  }
  return angles;
}

const place = (angle, beyond = 0) =>
  [WIDTH / 2 + (240 + 1.3 * beyond) * Math.sin(angle), HEIGHT / 2 + 8 - (220 + beyond) * Math.cos(angle)].map(Math.round);

function drawLinks(angles) {
  return state.nodes.map((node, from) => node.dialled.filter((to) => state.nodes[to].is_running).map((to) => {
    const [start, end] = [place(angles[from]), place(angles[to])];
    const bend = [WIDTH / 2, HEIGHT / 2].map((centre, axis) => (start[axis] + end[axis] + centre) / 3);
    const isSevered = state.is_cut && node.is_east !== state.nodes[to].is_east;
    return h(`path.link.${node.upstream.includes(to) ? "upstream" : ""}.${isSevered ? "severed" : ""}`, { d: `M${start}Q${bend} ${end}` });
  }));
}

function drawNode(node, index, angle) {
  const [[x, y], [labelX, labelY]] = [place(angle), place(angle, 44)];
  const [arrival, [tone, word]] = [shownPayment()?.arrivals_ms[index], health(node)];
  const radius = Math.min(17, 280 / state.nodes.length);
  const shape = (kind, size) =>
    h(`rect.${kind}`, { x: x - size, y: y - size, width: 2 * size, height: 2 * size, rx: node.listens ? size - 0.7 * radius : size });
  const button = h(`g.node.${tone}.${arrival != null && node.is_running ? "holds" : ""}.${index === chosenNode ? "chosen" : ""}`,
    { "data-node": index, role: "button", tabindex: 0, "aria-label": `Node ${index}, ${word}` },
    shape("halo", radius + 5), shape("body", radius),
    h("text.name", { x, y }, `${index}`));
  return [button, h("text.arrival", { x: labelX, y: labelY }, !node.is_running ? "down" : arrival != null && delay(arrival))];
}

function map() {
  const angles = bearings();
  return [
    h("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}` },
      h("text.side", { x: 96, y: 14 }, "The Americas"), h("text.side", { x: WIDTH - 96, y: 14 }, "Europe and Asia"),
      h("g", drawLinks(angles), state.is_cut && h("line.cut", { x1: "50%", x2: "50%", y2: "100%" })),
      state.nodes.map((node, index) => drawNode(node, index, angles[index]))),
    h("p.note", "Click a node to choose it. Squares listen, and circles only dial. Blue lines are the subscriptions along which new transactions flood. The grey links compare pools."),
  ];
}

/** What has happened to the payment on the map, and what to try next. */
function verdict() {
  const payment = shownPayment();
  if (!payment) return ["plain", "Send a payment", "Each node turns blue when it holds it, and shows how long that took."];
  const [held, all] = [holders(payment), state.nodes.length];
  if (held.length === all) {
    const next = state.is_cut ? "Send another while the network is cut." : "Now cut the network or kill a node, and send another.";
    return ["good", `At all ${all} nodes in ${delay(Math.max(...held))}`, next];
  }
  const lacking = state.nodes.filter((_, index) => payment.arrivals_ms[index] == null);
  const reason = state.is_cut ? "It cannot cross the cut. Heal the network, and the rest will fetch it."
    : lacking.every((node) => !node.is_running) ? "A node that is down will fetch it when you start it again."
    : "It is on its way.";
  return ["blue", `At ${held.length} of ${all} nodes`, reason];
}

function controls() {
  const { is_running } = state.nodes[chosenNode];
  const button = (tag, path, text, more) => h(tag, { "data-post": path, ...more }, text);
  return [
    button("button.main", `nodes/${chosenNode}/pay`, `Send a payment to node ${chosenNode}`, !is_running && { disabled: "" }),
    button("button", `nodes/${chosenNode}/${is_running ? "kill" : "start"}`, `${is_running ? "Kill" : "Start"} node ${chosenNode}`),
    button("button", state.is_cut ? "heal" : "cut", state.is_cut ? "Heal the network" : "Cut the network"),
  ];
}

function payments() {
  const row = (payment) => {
    const [held, all] = [holders(payment), state.nodes.length];
    return h(`tr.${payment === shownPayment() ? "chosen" : ""}`,
      h("td", h("button", { "data-payment": payment.number }, `Payment ${payment.number}`)),
      h("td", `node ${payment.from}`),
      h("td", bar(held.length === all ? "good" : "blue", held.length / all)),
      h("td.number", `${held.length} of ${all}`),
      h("td.number", held.length === all ? delay(Math.max(...held)) : "–"));
  };
  const headings = h("tr", h("th"), h("th", "Sent to"), h("th"), h("th.number", "Held by"), h("th.number", "To the last"));
  return state.payments.length > 0 && h("table", headings, state.payments.map(row));
}

function nodes() {
  const row = (node, index) => {
    const [tone, word] = health(node);
    return h("tr",
      h("td", h("button", { "data-node": index }, `Node ${index}`)),
      h("td.wide-only", node.region),
      h("td", h("a", { href: `http://${node.api}/`, target: "_blank" }, node.api)),
      h("td", h(`span.mark.${tone}`, { title: node.not_ready ?? "" }, word)),
      h("td.wide-only", node.upstream.join(", ")),
      h("td.number.wide-only", `${node.dialled.length}`),
      h("td.number", node.transactions == null ? "–" : count(node.transactions)));
  };
  const headings = h("tr", h("th"), h("th.wide-only", "Region"), h("th", "Its page and API"), h("th", "State"),
    h("th.wide-only", "Subscribed to"), h("th.number.wide-only", "Outbound links"), h("th.number", "In its pool"));
  return h("table", headings, state.nodes.map(row));
}

function showVerdict(tone, title, text) {
  show(byId("verdict"), h(`div.answer.${tone}`, h("h2", { "aria-live": "polite" }, title), h("p", text)));
}

async function refresh() {
  state = await fetch("state").then((response) => response.json()).catch(() => null);
  if (!state) return showVerdict("bad", "The network has stopped", "Start it again with tidewire-lab testnet --play.");
  show(byId("summary"), `${plural(state.nodes.length, "real node")} on this machine, with a simulated wide-area network between them, and ${plural(state.rate, "other transaction")} a second.`);
  showVerdict(...verdict());
  Object.entries({ map, controls, payments, nodes }).forEach(([id, draw]) => show(byId(id), draw()));
}

async function post(path) {
  const response = await fetch(path, { method: "POST" }).catch(() => null);
  show(byId("trouble"), response?.ok === false && (await response.json()).detail);
}

function activate({ target }) {
  const { node, payment, post: path } = target.closest("[data-node], [data-payment], [data-post]")?.dataset ?? {};
  if (node) chosenNode = Number(node);
  if (payment || path?.endsWith("pay")) chosenPayment = payment ? Number(payment) : null;
  if (path) post(path);
}

document.addEventListener("click", activate);
byId("map").addEventListener("keydown", (event) => event.key === "Enter" && activate(event));
poll(100, refresh);
