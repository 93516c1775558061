// Connects the forms, the location and the polling loops.

import { clearToken, fetchJson, hasToken, poll, saveToken } from "./api.js";
import { renderCluster, renderHealth } from "./cluster.js";
import { getElement, renderNotice } from "./dom.js";
import { recordFailure, recordUpdate, renderFreshness, resetFreshness } from "./freshness.js";
import { revealStore, setPaused, watchStore } from "./store.js";

const REFRESH_INTERVAL_MS = 2000;
const AGE_INTERVAL_MS = 500;

let session = new AbortController();
let storeWatch = new AbortController();

const showFailure = (message) => renderNotice("failure", message);
const getSelectedStoreId = () => new URLSearchParams(location.hash.slice(1)).get("store");

function setSignedIn(isSignedIn) {
  getElement("dashboard").hidden = !isSignedIn;
  getElement("sign-in").hidden = isSignedIn;
  getElement("sign-out").hidden = !isSignedIn || !hasToken();
}

function signOut(message) {
  session.abort();
  clearToken();
  resetFreshness();
  showFailure(message);
  renderHealth("Signed out", "");
  setSignedIn(false);
  getElement("token").focus();
}

function reportError(error) {
  if (error.status === 401 || error.status === 403) {
    signOut(hasToken() ? `The token was refused: ${error.message}` : "");
  } else {
    recordFailure();
    showFailure(`This node does not answer (${error.message}). Retrying.`);
  }
}

function startSession() {
  session.abort();
  session = new AbortController();
  const { signal } = session;
  async function refresh() {
    const cluster = await fetchJson("admin/cluster", signal);
    const wasHidden = getElement("dashboard").hidden;
    renderCluster(cluster);
    recordUpdate(cluster);
    showFailure("");
    setSignedIn(true);
    if (wasHidden && getSelectedStoreId()) revealStore();
  }
  poll(signal, REFRESH_INTERVAL_MS, refresh, reportError);
  watchSelectedStore();
}

function watchSelectedStore() {
  storeWatch.abort();
  storeWatch = new AbortController();
  watchStore(getSelectedStoreId(), AbortSignal.any([session.signal, storeWatch.signal]));
  if (getSelectedStoreId()) revealStore();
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
// The link of the selected store causes no hashchange.
getElement("busiest").addEventListener("click", ({ target }) => target.hash === location.hash && revealStore());
addEventListener("hashchange", watchSelectedStore);
setInterval(renderFreshness, AGE_INTERVAL_MS);
startSession();
