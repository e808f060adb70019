// The multiview's HTTP API, which /openapi.yaml describes. A refusal is thrown, with the server's own words.

/** @typedef {{id: string, name: string, cameras: string[], in: number, out: number, in_timecode: string | null}} Mark */
/** @typedef {{mark: string, camera: string, speed: number}} Item */
/** @typedef {{id: string, name: string, items: Item[], revision: string}} Playlist */
/**
 * @typedef {object} Channel
 * @property {string} name
 * @property {'live' | 'paused' | 'playing'} state
 * @property {string} camera
 * @property {number} revision
 * @property {number} [at]
 * @property {string} [timecode]
 * @property {number} [speed]
 * @property {string} [problem]
 */

export class Api {
  /** @param {() => string} password */
  constructor(password) {
    this.password = password;
  }

  /** @param {string} method @param {string} url @param {object} [body] */
  async fetch(method, url, body) {
    /** @type {Record<string, string>} */
    const headers = {'Framealign-Page': 'desk'};
    if (this.password()) headers.Authorization = `Bearer ${this.password()}`;
    const response = await fetch(url, {method, headers, body: body && JSON.stringify(body)});
    if (!response.ok) throw new Error((await response.json()).error);
    return response;
  }

  /** @param {string} method @param {string} path @param {object} [body] */
  async ask(method, path, body) {
    return (await this.fetch(method, `api/v1/${path}`, body)).json();
  }

  /** @param {string} channel @param {string} verb @param {object} [fields] @returns {Promise<Channel>} */
  order(channel, verb, fields) {
    return this.ask('POST', `channels/${encodeURIComponent(channel)}/${verb}`, fields);
  }
}
