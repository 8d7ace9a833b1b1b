// Where the visitor is: a view and its parameters. They are in the address, as #volumes?search=a, so Back and bookmarks work.
import { el, set } from "./dom.js";

export function place() {
  const [, name, query] = location.hash.match(/^#?([^?]*)\??(.*)$/s);
  return { name, params: Object.fromEntries(new URLSearchParams(query)) };
}

export function withParams(path, params = {}) {
  const query = new URLSearchParams(Object.entries(params).filter(([, value]) => value)).toString();
  return query ? `${path}?${query}` : path;
}

export const link = (view, params, ...children) => set(el("a", ...children), { href: withParams(`#${view}`, params) });

// linkTo leads to the rows of a view that have exactly this name in a field.
export const linkTo = (view, field, name, label = name) => link(view, { search: `${field}=${name}` }, label);

export async function ask(path, body) {
  const options = body ? { method: "POST", body: JSON.stringify(body) } : {};
  const response = await fetch(`api/${path}`, { ...options, signal: AbortSignal.timeout(20000) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}
