// The sign-in form of a cluster with credentials.

import { fetchIdentity, setCredentials } from "./api.js";

const form = /** @type {HTMLFormElement} */ (document.getElementById("sign-in"));
const nameInput = /** @type {HTMLInputElement} */ (document.getElementById("sign-in-name"));
const passwordInput = /** @type {HTMLInputElement} */ (document.getElementById("sign-in-password"));
const errorBanner = /** @type {HTMLElement} */ (document.getElementById("sign-in-error"));
const logOutButton = /** @type {HTMLElement} */ (document.getElementById("log-out"));

/** @param {string} message */
function showError(message) {
  setCredentials("", "");
  errorBanner.textContent = message;
  errorBanner.hidden = message === "";
}

/**
 * Shows the form until the coordinator accepts its credentials.
 *
 * @param {string} reason why the earlier credentials were refused, or the empty string
 * @returns {Promise<void>}
 */
export function awaitSignIn(reason) {
  showError(reason);
  form.hidden = false;
  logOutButton.hidden = true;
  nameInput.focus();
  return new Promise((resolve) => {
    form.onsubmit = async (event) => {
      event.preventDefault();
      setCredentials(nameInput.value, passwordInput.value);
      try {
        await fetchIdentity();
      } catch (error) {
        showError(/** @type {Error} */ (error).message);
        return;
      }
      form.reset();
      form.hidden = true;
      logOutButton.hidden = false;
      resolve();
    };
  });
}

logOutButton.onclick = () => location.reload();
