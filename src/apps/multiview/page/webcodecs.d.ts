// What the page uses of WebCodecs, which Debian's TypeScript does not know yet.
interface VideoFrame {
  readonly format: string | null;
  readonly timestamp: number;
  readonly displayWidth: number;
  readonly displayHeight: number;
  readonly visibleRect: DOMRectReadOnly;
  allocationSize(options: {format: string}): number;
  copyTo(destination: BufferSource, options: {format: string}): Promise<unknown>;
  close(): void;
}

declare class EncodedVideoChunk {
  constructor(init: {type: 'key' | 'delta', timestamp: number, data: BufferSource});
}

declare class VideoDecoder {
  constructor(init: {output: (frame: VideoFrame) => void, error: (error: DOMException) => void});
  static isConfigSupported(config: {codec: string}): Promise<{supported: boolean}>;
  readonly state: 'unconfigured' | 'configured' | 'closed';
  readonly decodeQueueSize: number;
  ondequeue: (() => void) | null;
  configure(config: {codec: string, optimizeForLatency?: boolean}): void;
  decode(chunk: EncodedVideoChunk): void;
  flush(): Promise<void>;
  close(): void;
}

interface AudioData {
  readonly numberOfChannels: number;
  readonly numberOfFrames: number;
  readonly sampleRate: number;
  copyTo(destination: BufferSource, options: {planeIndex: number, format: string}): void;
  close(): void;
}

declare class EncodedAudioChunk {
  constructor(init: {type: 'key', timestamp: number, data: BufferSource});
}

declare class AudioDecoder {
  constructor(init: {output: (samples: AudioData) => void, error: (error: DOMException) => void});
  readonly state: 'unconfigured' | 'configured' | 'closed';
  configure(config: {codec: string, sampleRate: number, numberOfChannels: number}): void;
  decode(chunk: EncodedAudioChunk): void;
  close(): void;
}
