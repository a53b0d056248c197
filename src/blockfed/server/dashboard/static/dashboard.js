const REFRESH_MILLISECONDS = 2000;
const STALE_MILLISECONDS = 10_000;
const TIMEOUT_MILLISECONDS = 60_000;
const TEXT_FILTER_KEYS = ["text", "state", "missing_block"];
const filterInput = document.getElementById("filter");
const connection = document.getElementById("connection");

let siteFilter = readFilter();
let isRefreshing = false;
let answeredAt = Date.now();
let currentAt = null; // of the last view that had a leader
let hasLeader = true;
let errorMessage = "";

function readFilter() {
  const parameters = new URLSearchParams(location.search);
  const pageIndex = Number(parameters.get("page_index"));
  const filter = { page_index: Number.isSafeInteger(pageIndex) ? Math.max(pageIndex, 0) : 0 };
  for (const key of TEXT_FILTER_KEYS) {
    filter[key] = (parameters.get(key) ?? "").slice(0, filterInput.maxLength);
  }
  return filter;
}

// The session key is in local storage: a cookie would also reach every other port of this host.
async function redeemToken() {
  const token = location.hash.slice(1);
  if (!token) return;
  history.replaceState(null, "", location.pathname + location.search);
  const response = await fetch("session", { method: "POST", headers: { Authorization: token } });
  if (response.ok) localStorage.setItem("session", await response.text());
}

async function fetchView(filter) {
  const response = await fetch(`view?${new URLSearchParams({ filter: JSON.stringify(filter) })}`, {
    headers: { Authorization: localStorage.getItem("session") ?? "" },
    signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS),
  }).catch(() => {
    throw new Error("`blockfed dashboard` does not answer.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// Changes only what differs, which preserves the focus, selected text and open alert groups.
function patchChildren(parent, source) {
  const newNodes = [...source.childNodes];
  while (parent.childNodes.length > newNodes.length) parent.lastChild.remove();
  for (const [index, newNode] of newNodes.entries()) {
    const node = parent.childNodes[index];
    if (!node) parent.append(newNode);
    else if (node.cloneNode().isEqualNode(newNode.cloneNode())) patchChildren(node, newNode);
    else if (node.nodeName === "BUTTON" && newNode.nodeName === "BUTTON") patchButton(node, newNode);
    else node.replaceWith(newNode);
  }
}

function patchButton(button, source) {
  for (const name of button.getAttributeNames()) {
    if (!source.hasAttribute(name)) button.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) button.setAttribute(name, value);
  patchChildren(button, source);
}

function showView(view) {
  const template = document.createElement("template");
  for (const [id, html] of Object.entries(view.regions)) {
    if (!document.getElementById(id)) continue; // the replica has a later release
    template.innerHTML = html; // the replica has escaped all text
    for (const group of template.content.querySelectorAll("details")) {
      group.open = document.getElementById(group.id)?.open;
    }
    patchChildren(document.getElementById(id), template.content);
  }
  document.querySelector("main").hidden = false;
  answeredAt = Date.now();
  hasLeader = view.has_leader;
  if (hasLeader) currentAt = new Date();
}

// It runs on a timer, because a request to a suspended server neither succeeds nor fails.
function showConnection() {
  const isStale = Date.now() - answeredAt > STALE_MILLISECONDS;
  const failure = errorMessage || (isStale ? "The last request has no answer yet." : "");
  const cause = failure || (hasLeader ? "" : "No leader answers.");
  const prefix = currentAt ? `This page is out of date since ${currentAt.toLocaleString()}. ` : "";
  const text = cause && prefix + cause;
  if (connection.textContent !== text) connection.textContent = text;
  connection.hidden = !cause;
  document.title = cause ? "blockfed (out of date)" : "blockfed";
  document.body.classList.toggle("disconnected", Boolean(failure));
  document.body.classList.toggle("outage", !failure && !hasLeader);
}

async function refreshView() {
  if (isRefreshing || document.hidden) return;
  isRefreshing = true;
  const requestedFilter = siteFilter;
  try {
    showView(await fetchView(requestedFilter));
    errorMessage = "";
  } catch (error) {
    errorMessage = error.message;
  }
  isRefreshing = false;
  showConnection();
  if (requestedFilter !== siteFilter) await refreshView();
}

function changeFilter(changes) {
  siteFilter = { ...siteFilter, page_index: 0, ...changes };
  if (filterInput.value !== siteFilter.text) filterInput.value = siteFilter.text;
  const query = new URLSearchParams(Object.entries(siteFilter).filter(([, value]) => value));
  history.replaceState(null, "", query.size ? `?${query}` : location.pathname);
  refreshView();
}

function handleClick(event) {
  const { filter, target } = event.target.closest("button:not([aria-disabled=true])")?.dataset ?? {};
  if (filter) changeFilter(JSON.parse(filter));
  if (target) document.getElementById(target).scrollIntoView();
}

filterInput.value = siteFilter.text;
await redeemToken();
window.addEventListener("hashchange", redeemToken);
document.addEventListener("click", handleClick);
document.addEventListener("visibilitychange", refreshView);
filterInput.addEventListener("input", () => changeFilter({ text: filterInput.value }));
setInterval(refreshView, REFRESH_MILLISECONDS);
setInterval(showConnection, REFRESH_MILLISECONDS);
await refreshView();
