# MB2, MB1: the console had no log-out, and its sign-in dialog closed after 6 s

## Found by

The independent test of the console on 0.6.0.

## Symptom

A new tab was still signed in, until the browser exited. The password dialog closed while the user typed.

## Cause

The browser kept the credentials of its Basic dialog, and the request's timeout included the time in that dialog.

## Fix

The console has its own form, keeps the credentials in the page's memory, and sends them with `credentials: "omit"`. Log out reloads the page. A later 401 clears the page and shows the form.

## Rejected options

`sessionStorage` survives a reload, but browsers write it to disk.

## Test

`login.test.js` and `sign-on.test.js`, in Chromium against a cluster with credentials.

## Cost

A reload or a new tab needs a new sign-in.
