"use strict";

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 15000;
const LAG_THRESHOLD_MILLIS = 1000;
const SHARD_COLUMN_PIXELS = 38;
const MAX_PROBLEM_ROWS = 50;
const REFUSAL_COUNTER_PATTERN = /^sql_errors_total\{code="900[123]"|^sql_refused_connections_total/;
const REFUSAL_CAUSES = {
  not_fresh: "No reachable replica was fresh enough, or reached the read's token",
  old_cut: "A read-only transaction was open for longer than the staleness bound",
  overloaded: "Its replicas were overloaded",
  no_primary: "A strong read found no primary",
};
const STATE_LETTERS = {primary: "P", replica: "", lagging: "L", recovering: "R", learner: "+", spare: "S", drained: "D", down: "×"};

let status = null;
let nodesById = new Map();
let selectedShard = null;

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const formatCount = (count) => count?.toLocaleString("en-US") ?? "–";
const formatMicros = (micros) => (micros === null ? "–" : `${(micros / 1000).toFixed(1)} ms`);
const formatMillis = (millis) => (millis === null ? "–" : `${formatCount(millis)} ms`);

// Strings become text nodes, so nothing that a process reports is parsed as HTML.
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function fillTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, String(cell))));
  getElement(id).replaceChildren(createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

function getState(replica) {
  if (replica.role !== "replica") return replica.role;
  if (replica.lag_millis > LAG_THRESHOLD_MILLIS) return "lagging";
  return replica.draining ? "drained" : "replica";
}

const getProcessState = (entry) => (!entry.process ? "down" : entry.process.draining ? "drained" : "up");
const findDetails = (replica) => nodesById.get(replica.node).process?.server.replicas[replica.id];

function sumCounters(entry, namePattern) {
  const counters = Object.entries(entry.process?.counters ?? {});
  return sumValues(counters.filter(([name]) => namePattern.test(name)).map(([, value]) => value));
}

const countRefusals = (router) => sumCounters(router, REFUSAL_COUNTER_PATTERN);
const describeStop = (node) => (!node.process ? "–" : node.stop_problem ? `no: ${node.stop_problem}` : "yes");
const getShardViews = (router) => router.process?.server.router.shards ?? [];
const hasPrimary = (replicas) => replicas.some((replica) => replica.role === "primary" && !replica.problem);

function renderSummary(shards) {
  const servingCount = shards.filter(hasPrimary).length;
  const upCount = status.nodes.filter((node) => node.process).length;
  const maxLagMillis = Math.max(0, ...status.nodes.map((node) => node.lag_millis ?? 0));
  const primaries = status.replicas.filter((replica) => replica.role === "primary");
  const items = [
    ["Shards with a serving primary", `${servingCount} / ${shards.length}`, servingCount < shards.length],
    ["Nodes up", `${formatCount(upCount)} / ${formatCount(status.nodes.length)}`, upCount < status.nodes.length],
    ["Highest lag", formatMillis(maxLagMillis), maxLagMillis > LAG_THRESHOLD_MILLIS],
    ["In-doubt PREPAREs", formatCount(sumValues(primaries.map((replica) => replica.in_doubt_count))), false],
    ["Refusals since start", formatCount(sumValues(status.routers.map(countRefusals))), false],
    ["Exports and long snapshots", formatCount(groupRetainedSnapshots().length), false],
  ];
  getElement("summary").replaceChildren(...items.map(([name, value, isBad]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {className: isBad ? "bad" : ""}, value))));
}

function createReplicaMarker(replica) {
  const state = getState(replica);
  const title = `${replica.id}: ${state}, lag ${formatMillis(replica.lag_millis)}`;
  return createElement("i", {className: `marker ${state}`, title}, STATE_LETTERS[state]);
}

function createShardButton(replicas) {
  const shard = replicas[0].shard;
  return createElement("button", {
    id: `shard-${shard}`,
    className: hasPrimary(replicas) ? "" : "bad",
    ariaPressed: String(shard === selectedShard),
    onclick: () => {
      selectedShard = shard;
      renderStatus();
      getElement("shard").scrollIntoView({block: "nearest"});
    },
  }, String(shard));
}

// The shards wrap into bands of 8, 16 or 32, each with one row per site.
function renderGrid(shards) {
  const sites = [...new Set(status.nodes.map((node) => node.site))].sort();
  const fittingCount = getElement("grid").clientWidth / SHARD_COLUMN_PIXELS - 1;
  const bandSize = [32, 16].find((size) => size <= fittingCount) ?? 8;
  const bands = [];
  for (let firstShard = 0; firstShard < shards.length; firstShard += bandSize) {
    const band = shards.slice(firstShard, firstShard + bandSize);
    const heading = createElement("tr", {}, createElement("th", {}),
      ...band.map((replicas) => createElement("th", {scope: "col"}, createShardButton(replicas))));
    const rows = sites.map((site) => createElement("tr", {}, createElement("th", {scope: "row"}, site),
      ...band.map((replicas) => createElement("td", {}, ...replicas.filter((replica) => replica.site === site).map(createReplicaMarker)))));
    bands.push(createElement("table", {}, heading, ...rows));
  }
  const focusedId = document.activeElement.id;
  getElement("grid").replaceChildren(...bands);
  if (focusedId) getElement(focusedId)?.focus({preventScroll: true});
}

function renderShard(shards) {
  getElement("shard").hidden = selectedShard === null;
  if (selectedShard === null) return;
  getElement("shard-title").textContent = `Shard ${selectedShard}`;
  fillTable("replicas", ["Replica", "Node", "Host", "State", "Term", "Applied index", "Lag", "In doubt", "Reads", "Node can stop", "Problem"],
    shards[selectedShard].map((replica) => {
      const details = findDetails(replica);
      return [replica.id, replica.node, nodesById.get(replica.node).host, getState(replica),
        formatCount(details?.replication.term), formatCount(details?.applied_index), formatMillis(replica.lag_millis),
        replica.in_doubt_count, formatCount(replica.reads_served), describeStop(nodesById.get(replica.node)), replica.problem];
    }));
}

// With a node per replica, the grid already shows every node.
function renderNodes() {
  const hasSharedNodes = status.nodes.length < status.replicas.length;
  getElement("nodes-section").hidden = !hasSharedNodes;
  if (!hasSharedNodes) return;
  fillTable("nodes", ["Node", "Site", "Host", "State", "Replicas", "Primaries", "Highest lag", "Reads", "Read latency", "Can stop"],
    status.nodes.map((node) => [node.id, node.site, node.host, getProcessState(node), formatCount(node.replica_count),
      formatCount(node.primary_count), formatMillis(node.lag_millis), formatCount(node.reads_served),
      formatMicros(node.read_latency_micros), describeStop(node)]));
}

function describeStalestShard(router) {
  const millis = getShardViews(router).map((shard) => Math.round(shard.staleness_nanos / 1e6));
  const maxMillis = Math.max(-1, ...millis);
  return maxMillis < 0 ? "–" : `${formatMillis(maxMillis)} (shard ${millis.indexOf(maxMillis)})`;
}

function renderRefusals() {
  const refusals = status.routers.flatMap((router) => getShardViews(router).flatMap((view, shard) =>
    Object.entries(view.refusals).map(([cause, count]) => ({router, shard, cause, count}))));
  const rows = refusals.filter(({count}) => count > 0).sort((first, second) => second.count - first.count);
  getElement("refusals-section").hidden = rows.length === 0;
  fillTable("refusals", ["Router", "Shard", "Cause", "Reads"], rows.slice(0, MAX_PROBLEM_ROWS).map(
    ({router, shard, cause, count}) => [router.id, shard, REFUSAL_CAUSES[cause], formatCount(count)]));
}

function renderRouters() {
  fillTable("routers", ["Router", "Site", "MySQL address", "State", "Cut age", "Stalest shard", "Refusals", "Last refusal", "Problem"],
    status.routers.map((router) => [router.id, router.site, `${router.host}:${router.port}`, getProcessState(router),
      formatMillis(router.cut_age_millis), describeStalestShard(router), formatCount(countRefusals(router)),
      router.last_refusal, router.problem]));
}

// Returns, for each retained snapshot, its state on every replica that holds it.
function groupRetainedSnapshots() {
  const holders = status.replicas.flatMap((replica) => {
    const details = findDetails(replica);
    return (details?.frozen_cuts ?? []).map((cut) => ({...cut, shard: replica.shard, ageNanos: details.closed_position - cut.position}));
  });
  return [...Map.groupBy(holders, (holder) => `${holder.id} ${holder.owner}`).values()];
}

function renderExports(shards) {
  const cuts = groupRetainedSnapshots();
  const formatSeconds = (nanos) => `${formatCount(Math.round(nanos / 1e9))} s`;
  getElement("exports-section").hidden = cuts.length === 0;
  fillTable("exports", ["Owner", "Age", "Shards held", "Replicas", "Lease left", "Most retained on a replica"], cuts.map((holders) => [
    holders[0].owner,
    formatSeconds(holders[0].ageNanos),
    `${new Set(holders.map((holder) => holder.shard)).size} / ${shards.length}`,
    formatCount(holders.length),
    formatSeconds(Math.min(...holders.map((holder) => holder.remaining_lease_nanos))),
    `${formatCount(Math.round(Math.max(...holders.map((holder) => holder.retained_bytes)) / 1e6))} MB`,
  ]));
}

function getProblem(replica) {
  const node = nodesById.get(replica.node);
  if (replica.problem) return replica.problem;
  if (node.slowness) return `${node.id} is slow or warming up: ${node.slowness}`;
  return getState(replica) === "lagging" ? `lag over ${formatMillis(LAG_THRESHOLD_MILLIS)}` : "";
}

// A lost site has hundreds of replicas with the same problem, which share one row.
function renderProblems() {
  const replicas = status.replicas.filter((replica) => getProblem(replica));
  const groups = [...Map.groupBy(replicas, (replica) => `${replica.site} ${getProblem(replica)}`).values()];
  getElement("problems-section").hidden = groups.length === 0;
  fillTable("problems", ["Site", "Replicas", "Problem"], groups.slice(0, MAX_PROBLEM_ROWS).map(([first, ...others]) =>
    [first.site, others.length === 0 ? first.id : `${first.id} and ${others.length} more`, getProblem(first)]));
}

function renderStatus() {
  if (status === null) return;
  nodesById = new Map(status.nodes.map((node) => [node.id, node]));
  const shards = [...Map.groupBy(status.replicas, (replica) => replica.shard).values()];
  getElement("cluster-id").textContent = `cluster ${status.cluster_id}`;
  renderSummary(shards);
  renderGrid(shards);
  renderShard(shards);
  renderNodes();
  renderRouters();
  renderRefusals();
  renderExports(shards);
  renderProblems();
}

function showConnectionState(text, isStale) {
  Object.assign(getElement("updated"), {textContent: text, className: isStale ? "bad" : ""});
  document.querySelector("main").className = isStale ? "stale" : "";
}

async function refreshStatus() {
  try {
    // fetch refuses a relative URL if the address of the page has credentials.
    const url = new URL("status.json", location.origin + location.pathname);
    const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
    if (!response.ok) throw new Error(`HTTP ${response.status}`);
    status = await response.json();
    renderStatus();
    showConnectionState(`Updated ${new Date().toLocaleTimeString()}`, false);
  } catch (error) {
    showConnectionState(`The router does not answer (${error.message}). These values are out of date.`, true);
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MILLIS);
}

addEventListener("resize", renderStatus);
refreshStatus();
