import { el, set, number, duration } from "./dom.js";
import { link, place } from "./place.js";

const noticeableAge = 3; // seconds

// pager says which rows are shown, and leads to the others.
export function pager({ rows, offset, size, count, age_seconds }) {
  const { name, params } = place();
  // One that leads nowhere stays a link, so that it keeps the keyboard's focus.
  const turn = (label, to) => to >= 0 && to < count ? link(name, { ...params, offset: to }, label) :
    set(link(name, params, label), { "class": "off", "aria-disabled": "true", "tabindex": "-1" });
  const shown = el("span", count ? `${number(offset + 1)}–${number(offset + rows.length)} of ${number(count)}` : "None found.",
    age_seconds > noticeableAge && el("span.warn", ` (as of ${duration(age_seconds)} ago)`));
  return count > size ? [shown, turn("Previous", offset - size), turn("Next", offset + size)] : [shown];
}
