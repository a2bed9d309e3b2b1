// Routes the URL's fragment to a page, and refreshes that page.

/** @import { Identity, Page } from "./types.js" */
import { ApiError, fetchIdentity, IS_LOCAL_CLUSTER, setLocalUser } from "./api.js";
import { createHistoryPage, createUsagePage } from "./audit-pages.js";
import { hideTooltip } from "./components.js";
import { formatDuration } from "./format.js";
import { createNodesPage } from "./nodes-page.js";
import { createOverviewPage } from "./overview-page.js";
import { createQueryPage } from "./query-page.js";
import { awaitSignIn } from "./sign-in.js";
import { createTicketCard } from "./ticket-card.js";
import { createTeamPage, createTeamsPage } from "./team-pages.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const STALE_AGE_MILLIS = 5000;
const HTTP_UNAUTHORIZED = 401;

const container = /** @type {HTMLElement} */ (document.getElementById("page"));
const errorBanner = /** @type {HTMLElement} */ (document.getElementById("refresh-error"));
const staleBanner = /** @type {HTMLElement} */ (document.getElementById("stale-warning"));
const liveCheckbox = /** @type {HTMLInputElement} */ (document.getElementById("live"));
const userInput = /** @type {HTMLInputElement} */ (document.getElementById("user"));
const ticketInput = /** @type {HTMLInputElement} */ (document.getElementById("ticket-search"));

/** @type {{ navigationIndex: number, page: Page } | null} */
let route = null;
let navigationCount = 0;
let isRefreshing = false;
let isRefreshRequested = false;

/** @type {(fragment: string, identity: Identity) => Page} */
function createPage(fragment, identity) {
  const [, section, name] = fragment.split("/").map(decodeURIComponent);
  switch (section) {
    case "teams":
      return name ? createTeamPage(identity, name) : createTeamsPage(identity);
    case "queries":
      return name ? createQueryPage(name) : createTicketCard(null);
    case "history":
      return createHistoryPage();
    case "usage":
      return createUsagePage();
    case "nodes":
      return createNodesPage();
    default:
      return createOverviewPage(identity);
  }
}

async function refreshPage() {
  const [fragment] = location.hash.split("?");
  const navigationIndex = navigationCount;
  if (route?.navigationIndex !== navigationIndex) {
    container.ariaBusy = "true";
    hideTooltip();
    staleBanner.hidden = true;
    for (const link of document.querySelectorAll("nav a")) {
      link.ariaCurrent = link.getAttribute("href") === `#/${fragment.split("/")[1] ?? ""}` ? "page" : null;
    }
    const identity = await fetchIdentity();
    userInput.value = identity.userName;
    route = { navigationIndex, page: createPage(fragment, identity) };
    document.title = `${route.page.title} · Gangway`;
    container.replaceChildren(route.page.element);
  }
  await route.page.refresh();
  container.ariaBusy = null;
}

/** Runs one refresh at a time, so that a slow cluster gets no backlog and an old reply never replaces a newer one. */
async function scheduleRefresh() {
  isRefreshRequested = true;
  while (isRefreshRequested && !isRefreshing) {
    isRefreshRequested = false;
    isRefreshing = true;
    try {
      await refreshPage();
      errorBanner.hidden = true;
    } catch (error) {
      const { message } = /** @type {Error} */ (error);
      const isUnauthorized = error instanceof ApiError && error.status === HTTP_UNAUTHORIZED;
      if (isUnauthorized && !IS_LOCAL_CLUSTER) {
        route = null;
        container.replaceChildren();
        errorBanner.hidden = true;
        await awaitSignIn(message);
        isRefreshRequested = true;
      } else {
        errorBanner.textContent = `This page could not be updated, so its data may be old: ${message}`;
        errorBanner.hidden = false;
        // Each further request would add a failed login to the history.
        liveCheckbox.checked &&= !isUnauthorized;
      }
    }
    isRefreshing = false;
  }
}

if (!IS_LOCAL_CLUSTER) {
  await awaitSignIn("");
}
userInput.disabled = !IS_LOCAL_CLUSTER;
userInput.onchange = () => {
  setLocalUser(userInput.value.trim());
  location.reload();
};
ticketInput.onkeydown = (/** @type {KeyboardEvent} */ event) => {
  if (event.key === "Enter") {
    location.hash = `#/queries/${encodeURIComponent(ticketInput.value.trim())}`;
    ticketInput.value = "";
  }
};
addEventListener("overviewage", (event) => {
  const ageMillis = /** @type {CustomEvent<number>} */ (event).detail;
  staleBanner.textContent = `The managers are not answering. This page shows the state of ${formatDuration(ageMillis)} ago.`;
  staleBanner.hidden = ageMillis < STALE_AGE_MILLIS;
});
addEventListener("refresh", scheduleRefresh);
// A page that rewrites its own criteria uses replaceState, which dispatches no such event.
addEventListener("hashchange", () => {
  navigationCount++;
  scheduleRefresh();
});
setInterval(
  () => liveCheckbox.checked && !document.hidden && !isRefreshing && scheduleRefresh(),
  REFRESH_INTERVAL_MILLIS,
);
scheduleRefresh();
