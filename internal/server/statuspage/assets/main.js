// Connects the forms, the location and the polling loops.

import { clearToken, fetchJson, hasToken, poll, saveToken } from "./api.js";
import { renderCluster, renderHealth } from "./cluster.js";
import { getElement } from "./dom.js";
import { setPaused, watchStore } from "./store.js";

const REFRESH_INTERVAL_MS = 2000;

let session = new AbortController();

function showFailure(message) {
  Object.assign(getElement("failure"), { textContent: message, hidden: !message });
  document.body.toggleAttribute("data-stale", Boolean(message));
}

function setSignedIn(isSignedIn) {
  getElement("dashboard").hidden = !isSignedIn;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn || !hasToken();
}

function signOut(message) {
  session.abort();
  clearToken();
  showFailure(message);
  renderHealth("Signed out", "");
  setSignedIn(false);
  getElement("token").focus();
}

function reportError(error) {
  if (error.status === 401 || error.status === 403) {
    signOut(hasToken() ? `The token was refused: ${error.message}` : "");
  } else {
    renderHealth("No connection", "bad");
    showFailure(`This node does not answer (${error.message}). Retrying.`);
  }
}

function startSession() {
  session.abort();
  session = new AbortController();
  const { signal } = session;
  async function refresh() {
    renderCluster(await fetchJson("admin/cluster", signal));
    showFailure("");
    setSignedIn(true);
  }
  poll(signal, REFRESH_INTERVAL_MS, refresh, reportError);
  watchStore(new URLSearchParams(location.hash.slice(1)).get("store"), signal);
}

function handleSubmit(formId, inputId, useValue) {
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    useValue(getElement(inputId).value);
    event.target.reset();
  });
}

handleSubmit("sign-in", "token", (token) => {
  if (!/^[\w.-]+$/.test(token.trim())) {
    signOut("That is not a token.");
    return;
  }
  saveToken(token.trim());
  startSession();
});
handleSubmit("store-form", "store-input", (store) => {
  location.hash = new URLSearchParams({ store });
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("pause").addEventListener("click", () => setPaused());
addEventListener("hashchange", startSession);
startSession();
