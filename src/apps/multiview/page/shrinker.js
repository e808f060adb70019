// A worker that turns decoded frames into pictures of a tile's size. Painting costs more than decoding does.

let pixels = new ImageData(1, 1);

/** @param {VideoFrame} frame @param {number} tileWidth */
async function shrink(frame, tileWidth) {
  const resizeWidth = Math.max(1, Math.min(frame.displayWidth, tileWidth));
  const size = {resizeWidth, resizeHeight: Math.max(1, Math.round(resizeWidth * frame.displayHeight / frame.displayWidth))};
  const {width, height} = frame.visibleRect;
  // For a frame that the CPU decoded, copying it out takes a third of the time that drawing it does.
  if (frame.format !== 'I420' || frame.allocationSize({format: 'RGBA'}) !== 4 * width * height) {
    return createImageBitmap(/** @type {any} */ (frame), size);
  }
  if (pixels.width !== width || pixels.height !== height) pixels = new ImageData(width, height);
  await frame.copyTo(pixels.data, {format: 'RGBA'});
  return createImageBitmap(pixels, size);
}

let done = Promise.resolve();
self.onmessage = (/** @type {MessageEvent<{frame: VideoFrame, width: number}>} */ {data: {frame, width}}) => {
  done = done.then(async () => {
    const picture = await shrink(frame, width).catch(() => null);
    frame.close();
    self.postMessage(picture, {transfer: picture ? [picture] : []});
  });
};
