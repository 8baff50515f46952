// Whatever a user has written reaches the page through here, as text and never as HTML.
import {hueOf} from "./picture.js";

export const find = selector => document.querySelector(selector);

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), {className});
  made.append(...children);
  return made;
}

export function tinted(made, name) {
  made.style.setProperty("--hue", hueOf(name));
  return made;
}

export const avatar = name => tinted(element("span", "avatar", [...name][0].toUpperCase()), name);

export const timeOf = (millis, timeStyle) => element("time", "", new Date(millis).toLocaleTimeString([], {timeStyle}));

export const now = timeStyle => timeOf(Date.now(), timeStyle);
