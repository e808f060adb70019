// A list that several operators change at once. No row moves under a pointer that is aiming, and none is made anew, so
// a click always reaches the button that it was meant for.

const AIMS_FOR_MS = 3000;

/** @template {{id: string}} T */
export class Rows {
  /** @param {HTMLElement} list @param {(record: T) => {row: HTMLElement, show: (record: T) => void}} make */
  constructor(list, make) {
    this.list = list;
    this.make = make;
    /** @type {Map<string, ReturnType<typeof make>>} */
    this.made = new Map();
    this.aimsUntil = 0;
    list.onpointermove = list.onpointerdown = () => { this.aimsUntil = performance.now() + AIMS_FOR_MS; };
    list.onpointerleave = () => this.release();
  }

  get isAimedAt() {
    return performance.now() < this.aimsUntil;
  }

  // For a change that this operator has asked for.
  release() {
    this.aimsUntil = 0;
  }

  /** @param {T[]} records */
  show(records) {
    if (!this.isAimedAt) this.arrange(records);
    for (const record of records) this.made.get(record.id)?.show(record);
  }

  /** @param {T[]} records */
  arrange(records) {
    const ids = new Set(records.map(({id}) => id));
    for (const [id, {row}] of this.made) {
      if (!ids.has(id) && this.made.delete(id)) row.remove();
    }
    let next = this.list.firstElementChild;
    for (const record of records) {
      const made = this.made.get(record.id) ?? this.make(record);
      this.made.set(record.id, made);
      if (made.row === next) next = next.nextElementSibling;
      else this.list.insertBefore(made.row, next);
    }
  }
}
