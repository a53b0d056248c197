const REFRESH_MILLISECONDS = 2000;
const filter = document.getElementById("filter");
const connection = document.getElementById("connection");

// The session key is in local storage: a cookie would also reach every other port of this host.
async function redeemToken() {
  const token = location.hash.slice(1);
  if (!token) return;
  history.replaceState(null, "", location.pathname);
  const response = await fetch("session", { method: "POST", headers: { Authorization: token } });
  if (response.ok) localStorage.setItem("session", await response.text());
}

function applyFilter() {
  const text = filter.value.trim().toLowerCase();
  for (const row of document.querySelectorAll("#sites tbody tr")) {
    row.hidden = !row.textContent.toLowerCase().includes(text);
  }
}

async function refreshView() {
  const headers = { Authorization: localStorage.getItem("session") ?? "" };
  const response = await fetch("view", { headers }).catch(() => {
    throw new Error("`blockfed dashboard` is not running.");
  });
  if (!response.ok) throw new Error(await response.text());
  const view = await response.json();
  for (const [id, html] of Object.entries(view.regions)) {
    document.getElementById(id).innerHTML = html; // the replica has escaped all text
  }
  document.querySelector("main").hidden = false;
  document.body.className = view.has_leader ? "" : "outage";
  applyFilter();
}

filter.addEventListener("input", applyFilter);
window.addEventListener("hashchange", redeemToken);
await redeemToken();
for (;;) {
  try {
    if (!document.hidden) await refreshView();
    connection.hidden = true;
  } catch (error) {
    connection.textContent = error.message;
    connection.hidden = false;
    document.body.className = "disconnected";
  }
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLISECONDS));
}
