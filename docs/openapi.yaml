openapi: 3.1.0
info:
  title: framealign
  version: "1"
  description: |
    Cameras, routes, replay channels, marks, playlists and clips. `framealign multiview` serves it.

    An `output` key sees and controls the cameras and destinations that it covers. An `admin` key controls all of them,
    but cuts and downloads no clip. A `viewer` key may only look. A request that gets a 4xx has changed nothing.
servers:
  - url: /api/v1
security:
  - password: []
paths:
  /cameras:
    get:
      operationId: listCameras
      summary: The cameras, and how far the history reaches
      responses:
        "200":
          description: Those that the key may see
          content:
            application/json:
              schema:
                type: object
                required: [live, oldest, cameras]
                properties:
                  live: {$ref: "#/components/schemas/Instant"}
                  oldest: {$ref: "#/components/schemas/Instant"}
                  cameras: {type: array, items: {$ref: "#/components/schemas/Camera"}}
        default: {$ref: "#/components/responses/Refusal"}
  /routes:
    get:
      operationId: listRoutes
      summary: Each destination's live camera
      responses:
        "200":
          description: Those whose destination or camera the key covers
          content:
            application/json:
              schema:
                type: object
                required: [routes]
                properties:
                  routes: {type: array, items: {$ref: "#/components/schemas/Route"}}
        default: {$ref: "#/components/responses/Refusal"}
  /routes/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    put:
      operationId: route
      summary: Point a destination at another live camera
      description: It answers once the cut is made, at that camera's next keyframe. A replay that is on air goes on.
      requestBody: {$ref: "#/components/requestBodies/Camera"}
      responses:
        "200":
          description: The new route
          content: {application/json: {schema: {$ref: "#/components/schemas/Route"}}}
        default: {$ref: "#/components/responses/Refusal"}
  /channels:
    get:
      operationId: listChannels
      summary: What each destination shows just now
      responses:
        "200":
          description: Those whose name or live camera the key covers
          content:
            application/json:
              schema:
                type: object
                required: [channels]
                properties:
                  channels: {type: array, items: {$ref: "#/components/schemas/Channel"}}
        default: {$ref: "#/components/responses/Refusal"}
  /channels/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: showChannel
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Refusal"}
  /channels/{name}/cue:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: cue
      summary: Put a moment, a mark or a playlist on air
      description: |
        Give `at` with `camera`, or `at` and `out` with `cameras`, or `mark`, or `playlist`. What was on air goes on
        until the first picture is ready. If there is no such picture, the answer is 409.
        Only a cue with no out point takes a negative speed.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                camera: {type: string, description: "With a mark, its first camera by default"}
                cameras: {type: array, items: {type: string}, description: Each plays the same span in turn}
                at: {$ref: "#/components/schemas/Moment"}
                out: {$ref: "#/components/schemas/Moment"}
                mark: {$ref: "#/components/schemas/Id"}
                playlist: {$ref: "#/components/schemas/Id"}
                speed: {$ref: "#/components/schemas/Speed"}
                play: {type: boolean, default: false, description: Otherwise it pauses on the first picture}
                then: {enum: [live, hold, loop], default: live, description: What follows the last picture}
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Refusal"}
  /channels/{name}/play:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: play
      summary: Play, at the channel's speed or at this one
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                speed: {$ref: "#/components/schemas/Speed"}
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Refusal"}
  /channels/{name}/pause:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: pause
      summary: Hold the picture, even a live one
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Refusal"}
  /channels/{name}/step:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: step
      summary: Pause, so many of the camera's frames later or earlier
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                frames: {type: integer, minimum: -600, maximum: 600, not: {const: 0}, default: 1}
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Refusal"}
  /channels/{name}/speed:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: setSpeed
      summary: Change the speed of the item on air
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [speed]
              properties:
                speed: {$ref: "#/components/schemas/Speed"}
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Refusal"}
  /channels/{name}/angle:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: setAngle
      summary: Go on with another camera, from the same instant
      requestBody: {$ref: "#/components/requestBodies/Camera"}
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Refusal"}
  /channels/{name}/live:
    parameters: [{$ref: "#/components/parameters/name"}]
    post:
      operationId: goLive
      summary: Return to the live camera, without waiting for its keyframe
      responses:
        "200": {$ref: "#/components/responses/Channel"}
        default: {$ref: "#/components/responses/Refusal"}
  /marks:
    get:
      operationId: listMarks
      responses:
        "200":
          description: Those with a camera that the key covers, earliest first
          content:
            application/json:
              schema:
                type: object
                required: [marks]
                properties:
                  marks: {type: array, items: {$ref: "#/components/schemas/Mark"}}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      operationId: addMark
      summary: Mark a span, and have the nodes keep its frames
      description: It needs `name`, `cameras` and `in`, and ends at live by default. It answers once two nodes have it on disk.
      requestBody: {$ref: "#/components/requestBodies/Mark"}
      responses:
        "201": {$ref: "#/components/responses/Mark"}
        default: {$ref: "#/components/responses/Refusal"}
  /marks/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: showMark
      responses:
        "200": {$ref: "#/components/responses/Mark"}
        default: {$ref: "#/components/responses/Refusal"}
    patch:
      operationId: changeMark
      summary: Change some fields, with a key that covers all of its cameras
      requestBody: {$ref: "#/components/requestBodies/Mark"}
      responses:
        "200": {$ref: "#/components/responses/Mark"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: deleteMark
      description: The answer is 409 while a playlist has it.
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Refusal"}
  /playlists:
    get:
      operationId: listPlaylists
      responses:
        "200":
          description: Those that are empty, or have a camera that the key covers, by name
          content:
            application/json:
              schema:
                type: object
                required: [playlists]
                properties:
                  playlists: {type: array, items: {$ref: "#/components/schemas/Playlist"}}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      operationId: addPlaylist
      description: It needs `name`.
      requestBody: {$ref: "#/components/requestBodies/Playlist"}
      responses:
        "201": {$ref: "#/components/responses/Playlist"}
        default: {$ref: "#/components/responses/Refusal"}
  /playlists/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: showPlaylist
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: {$ref: "#/components/responses/Refusal"}
    patch:
      operationId: changePlaylist
      summary: Rename it, or replace its items
      requestBody: {$ref: "#/components/requestBodies/Playlist"}
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: deletePlaylist
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Refusal"}
  /playlists/{id}/items:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: appendItem
      summary: Add an item at its end
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Item"}}}
      responses:
        "200": {$ref: "#/components/responses/Playlist"}
        default: {$ref: "#/components/responses/Refusal"}
  /clips:
    get:
      operationId: listClips
      responses:
        "200":
          description: Those whose cameras and sound the key covers
          content:
            application/json:
              schema:
                type: object
                required: [clips]
                properties:
                  clips: {type: array, items: {$ref: "#/components/schemas/Clip"}}
        default: {$ref: "#/components/responses/Refusal"}
    post:
      operationId: addClip
      summary: Cut an MP4 for each camera, of up to an hour
      description: Give `mark`, or `cameras`, `in` and `out`. It has sound if the key covers that.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                mark: {$ref: "#/components/schemas/Id"}
                name: {$ref: "#/components/schemas/Name"}
                cameras: {$ref: "#/components/schemas/Cameras"}
                in: {$ref: "#/components/schemas/Moment"}
                out: {$ref: "#/components/schemas/Moment"}
      responses:
        "202": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Refusal"}
  /clips/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: showClip
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: deleteClip
      summary: Delete its files from the multiview's disk
      responses:
        "200": {$ref: "#/components/responses/Deleted"}
        default: {$ref: "#/components/responses/Refusal"}
  /clips/{id}/files/{name}:
    parameters: [{$ref: "#/components/parameters/id"}, {$ref: "#/components/parameters/name"}]
    get:
      operationId: downloadFile
      responses:
        "200":
          description: One camera's file, or gaps.csv
          content: {video/mp4: {}, text/csv: {}}
        default: {$ref: "#/components/responses/Refusal"}
components:
  securitySchemes:
    password:
      type: http
      scheme: bearer
      description: What `framealign multiview --password --key FILE` prints. The multiview's own user needs none on loopback.
  parameters:
    name: {name: name, in: path, required: true, schema: {type: string}}
    id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
  requestBodies:
    Camera:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [camera]
            properties:
              camera: {type: string}
    Mark:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              name: {$ref: "#/components/schemas/Name"}
              cameras: {$ref: "#/components/schemas/Cameras"}
              in: {$ref: "#/components/schemas/Moment"}
              out: {$ref: "#/components/schemas/Moment"}
    Playlist:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            properties:
              name: {$ref: "#/components/schemas/Name"}
              items: {type: array, maxItems: 256, items: {$ref: "#/components/schemas/Item"}}
              revision: {type: string, description: "As you read it. If the playlist has changed since, the answer is 409."}
  responses:
    Channel:
      description: The channel, once any order has taken effect. A live one refuses play, step, speed and angle with 409.
      content: {application/json: {schema: {$ref: "#/components/schemas/Channel"}}}
    Mark:
      description: The mark, with only the cameras that the key covers
      content: {application/json: {schema: {$ref: "#/components/schemas/Mark"}}}
    Playlist:
      description: The playlist, with only the items that the key covers
      content: {application/json: {schema: {$ref: "#/components/schemas/Playlist"}}}
    Clip:
      description: The clip
      content: {application/json: {schema: {$ref: "#/components/schemas/Clip"}}}
    Deleted:
      description: It is gone
      content: {application/json: {schema: {type: object}}}
    Refusal:
      description: |
        400 for bad input, whose field the error names first; 401 without a password; 403 for what the key may not do;
        404 for an unknown name or id; 405; 409 for what cannot be done just now; 503 if the router or the nodes do not answer.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {type: string}
  schemas:
    Id: {type: string, pattern: "^[0-9a-f]{16}$"}
    Name: {type: string, minLength: 1, maxLength: 128, description: "Up to 128 bytes, without control characters"}
    Cameras: {type: array, minItems: 1, maxItems: 64, uniqueItems: true, items: {type: string}}
    Instant: {type: integer, minimum: 0, description: Cluster time in microseconds}
    Moment:
      description: Its picture is the last that the camera had captured by then.
      anyOf:
        - {type: number, maximum: 0, description: Seconds before the multiview's live pictures, examples: [-5]}
        - {type: string, description: "A time of day at the multiview, or a timecode", examples: ["20:15:03.25", "20:15:03:12"]}
        - {$ref: "#/components/schemas/Instant"}
    Speed: {type: number, minimum: -4, maximum: 4, default: 1, description: "From 0.01 to 4, or backward if negative"}
    Camera:
      type: object
      required: [name, online, fps, sound]
      properties:
        name: {type: string}
        online: {type: boolean}
        fps: {type: [number, "null"]}
        sound: {type: boolean}
    Route:
      type: object
      required: [destination, camera]
      properties:
        destination: {type: string}
        camera: {type: string}
    Channel:
      type: object
      required: [name, state, camera, live_camera, revision]
      properties:
        name: {type: string}
        state: {enum: [live, paused, playing]}
        camera: {type: string, description: "On air. A camera that the key does not cover has an empty name."}
        live_camera: {type: string}
        revision: {type: integer, description: "It changes with each order but a route, and when the router restarts"}
        at: {$ref: "#/components/schemas/Instant"}
        timecode: {type: [string, "null"]}
        speed: {$ref: "#/components/schemas/Speed"}
        item: {type: integer, minimum: 1}
        items: {type: integer, minimum: 1}
        problem: {type: string, description: "Why the picture is held or its time is in doubt, or an item was left out"}
    Mark:
      type: object
      required: [id, name, author, cameras, in, out]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        name: {$ref: "#/components/schemas/Name"}
        author: {type: string, description: The name of the key that made it}
        cameras: {$ref: "#/components/schemas/Cameras"}
        in: {$ref: "#/components/schemas/Instant"}
        out: {$ref: "#/components/schemas/Instant"}
        in_timecode: {type: [string, "null"], description: "The nearest, at its first camera's rate"}
        out_timecode: {type: [string, "null"]}
    Item:
      type: object
      additionalProperties: false
      required: [mark]
      properties:
        mark: {$ref: "#/components/schemas/Id"}
        camera: {type: string, description: "One of the mark's, and by default its first"}
        speed: {type: number, minimum: 0.01, maximum: 4, default: 1}
    Playlist:
      type: object
      required: [id, name, author, items, revision]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        name: {$ref: "#/components/schemas/Name"}
        author: {type: string}
        items: {type: array, items: {$ref: "#/components/schemas/Item"}}
        revision: {type: string}
    Clip:
      type: object
      required: [id, name, state, cameras, in, out, files]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        name: {$ref: "#/components/schemas/Name"}
        state: {enum: [cutting, ready, failed]}
        error: {type: string, description: "Why it failed, though it may have some cameras' files"}
        cameras: {$ref: "#/components/schemas/Cameras"}
        in: {$ref: "#/components/schemas/Instant"}
        out: {$ref: "#/components/schemas/Instant"}
        files:
          type: array
          items:
            type: object
            required: [name, bytes, url]
            properties:
              name: {type: string}
              bytes: {type: integer}
              url: {type: string}
