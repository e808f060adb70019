// Timecodes come from the multiview with each frame, as recordings have them. This finds the way to one that is typed.

// Frames since midnight.
/** @param {number[]} parts @param {number} rate @param {boolean} drops */
function count([hours, minutes, seconds, frames], rate, drops) {
  const allMinutes = 60 * hours + minutes;
  const dropped = drops ? (rate / 15) * (allMinutes - Math.floor(allMinutes / 10)) : 0;
  return (60 * allMinutes + seconds) * rate + frames - dropped;
}

// Hours, minutes, seconds and frames, or null. The frames and the separators may be left out.
/** @param {string} text */
function partsOf(text) {
  const found = /^([01]?\d|2[0-3]):?([0-5]\d):?([0-5]\d)(?:[:;.]?(\d{1,3}))?$/.exec(text.trim());
  return found && found.slice(1).map((part) => Number(part ?? 0));
}

// Hours, minutes and seconds, so long after a timecode in hundredths.
/** @param {string} hundredths @param {number} span */
export function clockAfter(hundredths, span) {
  const parts = partsOf(hundredths);
  return parts ? new Date(10 * count(parts, 100, false) + span / 1e3).toISOString().slice(11, 19) : '';
}

/**
 * From a known frame to the middle of that timecode's, on the nearest day; or null if it is no timecode.
 * @param {string} text @param {{timecode: string, period: number}} known
 */
export function spanToTimecode(text, known) {
  const [sought, here] = [partsOf(text), partsOf(known.timecode)];
  const rate = Math.round(1e6 / known.period);
  if (!sought || !here || sought[3] >= rate) return null;
  const [there, now, day] = [sought, here, [24, 0, 0, 0]].map((parts) => count(parts, rate, known.timecode.includes(';')));
  return (((there - now + 1.5 * day) % day) - day / 2 + 0.5) * known.period;
}
