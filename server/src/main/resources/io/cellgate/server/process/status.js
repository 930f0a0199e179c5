"use strict";

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 15000;
const LAG_THRESHOLD_MILLIS = 1000;
const SHARD_COLUMN_PIXELS = 38;
const MAX_PROBLEM_ROWS = 50;
const REFUSAL_COUNTER_PATTERN = /^sql_errors_total\{code="900[123]"|^sql_refused_connections_total/;
const STATE_LETTERS = {primary: "P", replica: "", lagging: "L", recovering: "R", drained: "D", down: "×"};

let status = null;
let selectedShard = null;

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const formatCount = (count) => count?.toLocaleString("en-US") ?? "–";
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

function getState(node) {
  if (node.role !== "replica") return node.role;
  if (node.lag_millis > LAG_THRESHOLD_MILLIS) return "lagging";
  return node.process.draining ? "drained" : "replica";
}

function sumCounters(entry, namePattern) {
  const counters = Object.entries(entry.process?.counters ?? {});
  return sumValues(counters.filter(([name]) => namePattern.test(name)).map(([, value]) => value));
}

const countRefusals = (router) => sumCounters(router, REFUSAL_COUNTER_PATTERN);
const hasPrimary = (copies) => copies.some((node) => node.role === "primary");

function renderSummary(shards) {
  const servingCount = shards.filter(hasPrimary).length;
  const upCount = status.nodes.filter((node) => node.process).length;
  const maxLagMillis = Math.max(0, ...status.nodes.map((node) => node.lag_millis ?? 0));
  const primaries = status.nodes.filter((node) => node.role === "primary");
  const items = [
    ["Shards with a primary", `${servingCount} / ${shards.length}`, servingCount < shards.length],
    ["Nodes up", `${formatCount(upCount)} / ${formatCount(status.nodes.length)}`, upCount < status.nodes.length],
    ["Highest lag", formatMillis(maxLagMillis), maxLagMillis > LAG_THRESHOLD_MILLIS],
    ["In-doubt PREPAREs", formatCount(sumValues(primaries.map((node) => node.in_doubt_count))), false],
    ["Refusals since start", formatCount(sumValues(status.routers.map(countRefusals))), false],
    ["Exports and long snapshots", formatCount(groupFrozenCuts().length), false],
  ];
  getElement("summary").replaceChildren(...items.map(([name, value, isBad]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {className: isBad ? "bad" : ""}, value))));
}

function createCopyMarker(node) {
  const state = getState(node);
  const title = `${node.id}: ${state}, lag ${formatMillis(node.lag_millis)}`;
  return createElement("i", {className: `copy ${state}`, title}, STATE_LETTERS[state]);
}

function createShardButton(copies) {
  const shard = copies[0].shard;
  return createElement("button", {
    id: `shard-${shard}`,
    className: hasPrimary(copies) ? "" : "bad",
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
      ...band.map((copies) => createElement("th", {scope: "col"}, createShardButton(copies))));
    const rows = sites.map((site) => createElement("tr", {}, createElement("th", {scope: "row"}, site),
      ...band.map((copies) => createElement("td", {}, ...copies.filter((node) => node.site === site).map(createCopyMarker)))));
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
  fillTable("copies", ["Node", "Host", "State", "Term", "Applied index", "Lag", "In doubt", "Reads", "Problem"],
    shards[selectedShard].map((node) => {
      const state = node.process?.server.node;
      return [node.id, node.host, getState(node), formatCount(state?.replication.term), formatCount(state?.applied_index),
        formatMillis(node.lag_millis), node.in_doubt_count, formatCount(node.reads_served), node.problem];
    }));
}

function renderRouters() {
  const getRouterState = (router) => (!router.process ? "down" : router.process.draining ? "drained" : "up");
  fillTable("routers", ["Router", "Site", "MySQL address", "State", "Cut age", "Refusals", "Problem"],
    status.routers.map((router) => [router.id, router.site, `${router.host}:${router.port}`, getRouterState(router),
      formatMillis(router.cut_age_millis), formatCount(countRefusals(router)), router.problem]));
}

// Returns, for each frozen cut, its state on every copy that holds it.
function groupFrozenCuts() {
  const copies = status.nodes.flatMap((node) =>
    (node.process?.server.node.frozen_cuts ?? []).map((cut) => ({...cut, node})));
  return [...Map.groupBy(copies, (copy) => `${copy.id} ${copy.owner}`).values()];
}

function renderExports(shards) {
  const cuts = groupFrozenCuts();
  const formatSeconds = (nanos) => `${formatCount(Math.round(nanos / 1e9))} s`;
  getElement("exports-section").hidden = cuts.length === 0;
  fillTable("exports", ["Owner", "Age", "Shards held", "Copies", "Lease left", "Most retained on a copy"], cuts.map((copies) => [
    copies[0].owner,
    formatSeconds(copies[0].node.process.server.node.closed_position - copies[0].position),
    `${new Set(copies.map((copy) => copy.node.shard)).size} / ${shards.length}`,
    formatCount(copies.length),
    formatSeconds(Math.min(...copies.map((copy) => copy.remaining_lease_nanos))),
    `${formatCount(Math.round(Math.max(...copies.map((copy) => copy.retained_bytes)) / 1e6))} MB`,
  ]));
}

// A lost site has hundreds of nodes with the same problem, which share one row.
function renderProblems() {
  const nodes = status.nodes.filter((node) => node.problem || getState(node) === "lagging");
  const getProblem = (node) => node.problem || `lag over ${formatMillis(LAG_THRESHOLD_MILLIS)}`;
  const groups = [...Map.groupBy(nodes, (node) => `${node.site} ${getProblem(node)}`).values()];
  getElement("problems-section").hidden = groups.length === 0;
  fillTable("problems", ["Site", "Nodes", "Problem"], groups.slice(0, MAX_PROBLEM_ROWS).map(([first, ...others]) =>
    [first.site, others.length === 0 ? first.id : `${first.id} and ${others.length} more`, getProblem(first)]));
}

function renderStatus() {
  if (status === null) return;
  const shards = [...Map.groupBy(status.nodes, (node) => node.shard).values()];
  getElement("cluster-id").textContent = `cluster ${status.cluster_id}`;
  renderSummary(shards);
  renderGrid(shards);
  renderShard(shards);
  renderRouters();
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
