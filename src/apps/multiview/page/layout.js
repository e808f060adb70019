// Which camera is where. Each window keeps its own, for each key, and a new one starts from the latest change.

export const LAYOUTS = {'1': 1, '2×2': 4, '1+5': 6, '3×3': 9, '2+8': 10, '4×4': 16, '5×5': 25};
export const MOST_TILES = Math.max(...Object.values(LAYOUTS));
const MOST_AT_FULL_RATE = 4;

/** @typedef {keyof typeof LAYOUTS} Shape */
export const SHAPES = /** @type {Shape[]} */ (Object.keys(LAYOUTS));

export class Layout {
  /** @param {string | null} user null: nobody has signed in yet */
  constructor(user) {
    this.user = user;
    /** @type {Shape | null} null: as many tiles as the show needs */
    this.chosenShape = null;
    /** @type {(string | null)[]} '': the next camera to appear goes here; null: left empty */
    this.cameras = Array(MOST_TILES).fill('');
    /** @type {Set<string | null>} each camera that has had a tile, so one that the operator took off stays off */
    this.placed = new Set();
    this.full = [3, 2, 1, 0]; // places; the first gives way to a new one
    this.selected = 0;
    this.zoomed = false;
    if (user !== null) this.load();
    this.saved = this.text();
  }

  load() {
    try {
      const key = `layout ${this.user}`;
      const {shape, cameras, full, placed} = JSON.parse(sessionStorage.getItem(key) ?? localStorage.getItem(key) ?? '');
      this.placed = new Set(placed);
      this.full = full.filter(Number.isInteger).slice(-MOST_AT_FULL_RATE);
      this.cameras = this.cameras.map((_, place) => (typeof cameras[place] === 'string' ? cameras[place] : null));
      this.chosenShape = SHAPES.includes(shape) ? shape : null;
      const {selected = 0, zoomed = false} = JSON.parse(sessionStorage.getItem(`view ${this.user}`) ?? '{}');
      Object.assign(this, {selected: Math.min(selected, this.size - 1), zoomed});
    } catch {
      // Nothing usable was kept.
    }
  }

  text() {
    return JSON.stringify({shape: this.chosenShape, cameras: this.cameras, full: this.full, placed: [...this.placed]});
  }

  save() {
    if (this.user === null) return;
    const text = this.text();
    sessionStorage.setItem(`layout ${this.user}`, text);
    sessionStorage.setItem(`view ${this.user}`, JSON.stringify({selected: this.selected, zoomed: this.zoomed}));
    if (text !== this.saved) localStorage.setItem(`layout ${this.user}`, this.saved = text);
  }

  get shape() {
    const count = this.cameras.map(Boolean).lastIndexOf(true) + 1;
    return this.chosenShape ?? SHAPES.slice(1, -1).find((shape) => LAYOUTS[shape] >= count) ?? '4×4';
  }

  get size() {
    return LAYOUTS[this.shape];
  }

  /** @param {Shape} shape */
  reshape(shape) {
    this.chosenShape = shape;
    this.selected = Math.min(this.selected, this.size - 1);
    this.zoomed = false;
  }

  /** @param {string[]} names */
  placeNewcomers(names) {
    const unplaced = names.filter((name) => !this.cameras.includes(name) && !this.placed.has(name));
    this.cameras = this.cameras.map((camera) => (camera === '' ? unplaced.shift() ?? '' : camera));
    for (const camera of this.cameras) if (camera) this.placed.add(camera);
    this.saved = this.text(); // no operator changed it, so it does not become the latest
  }

  /** @param {string | null} camera for the selected tile; without the last one, the wall may shrink */
  choose(camera) {
    this.cameras[this.selected] = camera;
    this.selected = Math.min(this.selected, this.size - 1);
  }

  /** @param {number} place */
  isVisible(place) {
    return this.zoomed ? place === this.selected : place < this.size;
  }

  /** @param {number} place */
  isFull(place) {
    return this.zoomed || this.full.includes(place);
  }

  /** @param {number} place */
  toggleRate(place) {
    const others = this.full.filter((each) => each !== place);
    this.full = this.full.includes(place) ? others : [...others, place].slice(-MOST_AT_FULL_RATE);
  }

  /** @param {number} one @param {number} other */
  swap(one, other) {
    [this.cameras[one], this.cameras[other]] = [this.cameras[other], this.cameras[one]];
  }

  wishes() {
    return this.cameras.map((camera, place) => ({camera: (this.isVisible(place) && camera) || null, full: this.isFull(place)}));
  }
}
