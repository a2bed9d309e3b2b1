// The controls that change the cluster. The coordinator checks each request's authorization.

/** @import { Team, Ticket } from "./types.js" */
import { alterTeam, ApiError, cancelTicket, HTTP_UNAVAILABLE, setTicketPriority } from "./api.js";
import { createElement } from "./dom.js";

const TOAST_DURATION_MILLIS = 8000;
const toast = /** @type {HTMLElement} */ (document.getElementById("toast"));
let toastTimer = 0;
let actionCount = 0;

/** Returns the number of actions that have ended, each of which may have outdated a page. */
export const getActionCount = () => actionCount;

/** Makes the current page read its data again. */
export function requestRefresh() {
  dispatchEvent(new Event("refresh"));
}

/** @param {() => Promise<string>} action returns the message that reports its success */
async function runAction(action) {
  try {
    toast.textContent = await action();
    toast.className = "banner good";
  } catch (error) {
    const isOutcomeUnknown = error instanceof ApiError && error.status === HTTP_UNAVAILABLE;
    toast.textContent =
      (isOutcomeUnknown ? "This change may still take effect: " : "") + /** @type {Error} */ (error).message;
    toast.className = isOutcomeUnknown ? "banner warning" : "banner bad";
  }
  actionCount++;
  toast.hidden = false;
  clearTimeout(toastTimer);
  toastTimer = window.setTimeout(() => (toast.hidden = true), TOAST_DURATION_MILLIS);
  requestRefresh();
}

/**
 * Rows move between refreshes, so `question` must name the action's target.
 *
 * @type {(label: string, question: string, action: () => Promise<string>) => HTMLElement}
 */
const createActionButton = (label, question, action) =>
  createElement("button", { onclick: () => confirm(question) && runAction(action) }, label);

/** @param {Ticket} ticket */
export function createCancelButton({ ticket_id: ticketId, team, finished_at: finishedAt }) {
  return (
    finishedAt === null &&
    createActionButton("Cancel", `Cancel ticket ${ticketId} of team "${team}"?`, async () => {
      const { state } = await cancelTicket(ticketId);
      return `Ticket ${ticketId} ${state === "cancelled" ? "is cancelled" : `had already ${state}`}.`;
    })
  );
}

/**
 * Returns a button for each other priority, if the ticket is queued in a team with the fair order.
 *
 * @param {Ticket} ticket
 * @param {Team | undefined} team
 */
export function createPriorityButtons({ ticket_id: ticketId, state, priority: currentPriority }, team) {
  const priorities = state === "queued" && team?.settings.queueOrder === "FAIR" ? ["urgent", "normal", "batch"] : [];
  return priorities
    .filter((priority) => priority !== currentPriority)
    .map((priority) =>
      createActionButton(`Make ${priority}`, `Give ticket ${ticketId} the priority "${priority}"?`, async () => {
        await setTicketPriority(ticketId, priority);
        return `Ticket ${ticketId} has the priority "${priority}".`;
      }),
    );
}

/** @param {Team} team */
export function createPauseButton({ name, isPaused }) {
  const question = isPaused
    ? `Resume team "${name}"?`
    : `Pause team "${name}"? Its running queries continue, and no other starts.`;
  return createActionButton(isPaused ? "Resume" : "Pause", question, async () => {
    const team = await alterTeam(name, { is_paused: !isPaused });
    return `Team "${name}" is ${team.isPaused ? "paused" : "resumed"}.`;
  });
}

/** @typedef {{ value: string, originalValue: string }} Edit `originalValue` is what the input showed before the edit. */

/** @type {(edit: Edit) => boolean} */
const isChange = ({ value, originalValue }) =>
  value.trim() !== originalValue && Number(value) !== Number(originalValue);

/**
 * Returns the inputs by label.
 *
 * @param {Team["settings"]} settings
 */
function createSettingInputs(settings) {
  /** @type {(name: string, value: number, step?: string) => HTMLInputElement} */
  const createNumberInput = (name, value, step = "1") =>
    createElement("input", { name, type: "number", step, required: true, value: String(value) });
  return {
    "Thread limit per worker": createNumberInput("thread_limit", settings.threadLimit),
    Weight: createNumberInput("weight", settings.weight, "any"),
    "Maximum queue length": createNumberInput("max_queued_count", settings.maxQueuedCount),
    "Maximum run time": createElement("input", {
      name: "max_run_time",
      required: true,
      value: `${settings.maxRunTimeMillis / 1000} seconds`,
    }),
    "Queue order": createElement(
      "select",
      { name: "queue_order" },
      ...["fifo", "backfill", "fair"].map((order) =>
        createElement("option", { selected: order === settings.queueOrder.toLowerCase() }, order),
      ),
    ),
  };
}

/**
 * Names each edit that was not sent because it equals the value that the form showed, although the team has another one.
 *
 * @type {(revertedEdits: Map<string, Edit>, team: Team) => string[]}
 */
const describeOutdatedEdits = (revertedEdits, team) =>
  Object.values(createSettingInputs(team.settings)).flatMap(({ name, value }) => {
    const edit = revertedEdits.get(name);
    return edit && edit.originalValue !== value
      ? [`Not saved: ${name} is ${value}, and the form's outdated value ${edit.originalValue} was not sent.`]
      : [];
  });

/**
 * Returns a form that submits only the edited settings, so that it does not undo another administrator's change.
 *
 * @param {Team} team
 * @param {boolean} isEditable
 * @param {Map<string, Edit>} edits the unsaved values by input name, which outlive the form when the settings change
 */
export function createSettingsForm({ name, settings }, isEditable, edits) {
  const inputsByLabel = createSettingInputs(settings);
  const inputs = Object.values(inputsByLabel);
  const savedValues = new Map(inputs.map((input) => [input, input.value]));
  /** Drops the edits that have put a value back, so that their inputs show the team's current settings. */
  function dropRevertedEdits() {
    for (const [input, savedValue] of savedValues) {
      const edit = edits.get(input.name);
      if (edit && isChange(edit)) {
        input.value = edit.value;
      } else {
        edits.delete(input.name);
        input.value = savedValue;
      }
    }
  }
  dropRevertedEdits();
  for (const [input, savedValue] of savedValues) {
    input.oninput = () =>
      edits.set(input.name, { value: input.value, originalValue: edits.get(input.name)?.originalValue ?? savedValue });
  }
  const form = createElement(
    "form",
    {},
    createElement(
      "fieldset",
      { disabled: !isEditable },
      ...Object.entries(inputsByLabel).map(([label, input]) => createElement("label", {}, label, input)),
      isEditable && createElement("button", { className: "primary" }, "Save"),
    ),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    const revertedEdits = new Map([...edits].filter(([, edit]) => !isChange(edit)));
    dropRevertedEdits();
    const submitted = [...edits];
    runAction(async () => {
      const options = Object.fromEntries(submitted.map(([inputName, { value }]) => [inputName, value]));
      const team = await alterTeam(name, options);
      for (const [inputName, { value }] of submitted) {
        // The input may have been edited again during the request.
        edits.set(inputName, { value: edits.get(inputName)?.value ?? value, originalValue: value });
      }
      const outcome =
        submitted.length > 0
          ? "Saved. The settings apply at once, but running queries keep their threads."
          : "No setting was changed.";
      return [outcome, ...describeOutdatedEdits(revertedEdits, team)].join(" ");
    });
  };
  return form;
}
