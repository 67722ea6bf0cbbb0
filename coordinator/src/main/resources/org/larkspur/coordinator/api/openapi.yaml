openapi: 3.1.0
info:
  title: Larkspur
  version: "1"
  description: |
    Runs matrix scripts over data that cannot be pooled.

    Any coordinator answers, by asking the leader if it must, or says 503.
    After a 503 or a broken connection a submission may or may not have been accepted: send it
    again with the same `request_id`.

    A job that has ended never changes. It is kept for 30 days by default. If your share of the space is full, your new jobs
    get 429 until some of your old ones have expired.
security:
  - token: []

paths:
  /v1/jobs:
    post:
      summary: Submit a script
      requestBody: {$ref: "#/components/requestBodies/Submission"}
      responses:
        "202": {$ref: "#/components/responses/Accepted"}
        default: {$ref: "#/components/responses/Error"}
    get:
      summary: List your jobs, newest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 10000, default: 100}}
        - {name: before, in: query, description: "The `next` of an earlier reply.", schema: {type: string}}
      responses:
        "200":
          description: Your jobs.
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs:
                    type: array
                    items: {$ref: "#/components/schemas/JobSummary", unevaluatedProperties: false}
                  next: {type: string, description: Present if there are older jobs.}
        default: {$ref: "#/components/responses/Error"}

  /v1/explain:
    post:
      summary: Plan a script without reading a row
      requestBody: {$ref: "#/components/requestBodies/Submission"}
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{id}:
    parameters:
      - $ref: "#/components/parameters/JobId"
    get:
      summary: Show a job, or wait for it to end
      parameters:
        - name: wait
          in: query
          description: Seconds to wait for the job to end. More than 600 counts as 600.
          schema: {type: number, minimum: 0, default: 0}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Cancel a job
      description: The job fails with `CANCELLED`. One that has already ended stays as it is, but gives up its stored replies.
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{id}/repeat:
    parameters:
      - $ref: "#/components/parameters/JobId"
    post:
      summary: Run a job that has ended again, on the versions that it had
      description: The new job fails with `VERSION_UNAVAILABLE` if a site no longer keeps its version.
      parameters:
        - {name: request_id, in: query, description: As in a submission., schema: {type: string}}
      responses:
        "202": {$ref: "#/components/responses/Accepted"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{id}/resume:
    parameters:
      - $ref: "#/components/parameters/JobId"
    post:
      summary: Carry on a job that failed with `SITE_UNREACHABLE` in the last day
      description: >-
        A new job goes on from its stored replies, on the same versions. Asked again, it gives the same job, unless that has
        failed in the same way.
      parameters:
        - {name: wait_for_sites, in: query, description: "As in a submission. By default, as the failed job had it.", schema: {type: number}}
      responses:
        "202": {$ref: "#/components/responses/Accepted"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{id}/share:
    parameters:
      - $ref: "#/components/parameters/JobId"
    post:
      summary: Let another analyst name this job as the model of a library procedure
      description: The grant is recorded as a job that reads nothing. The other analyst still cannot see this job or its outputs.
      parameters:
        - {name: analyst, in: query, required: true, schema: {type: string}}
      responses:
        "202": {$ref: "#/components/responses/Accepted"}
        "307": {$ref: "#/components/responses/Redirect"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{id}/plan:
    parameters:
      - $ref: "#/components/parameters/JobId"
    get:
      summary: The plan that the job had when it was accepted
      responses:
        "200": {$ref: "#/components/responses/Plan"}
        default: {$ref: "#/components/responses/Error"}

  /v1/jobs/{id}/outputs/{name}:
    parameters:
      - $ref: "#/components/parameters/JobId"
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      summary: Fetch an output
      parameters:
        - {name: name, in: query, description: "Replaces the name in the path, which cannot be `.` or `..`.", schema: {type: string}}
      responses:
        "200":
          description: The cells in row-major order. Each reads back as the very double that was computed.
          content:
            application/json:
              schema:
                type: object
                required: [rows, cols, values]
                additionalProperties: false
                properties:
                  rows: {type: integer}
                  cols: {type: integer}
                  row_names: {type: array, items: {type: string}}
                  col_names: {type: array, items: {type: string}}
                  values:
                    description: Only a table of the library can have cells that are not finite.
                    type: array
                    items: {oneOf: [{type: number}, {type: string, enum: ["NaN", "Infinity", "-Infinity"]}]}
        default: {$ref: "#/components/responses/Error"}

  /v1/operator/jobs:
    get:
      summary: List everyone's unfinished jobs, oldest first
      description: Like all under `/v1/operator`, this is 403 unless you are among the `operators`.
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 10000, default: 100}}
        - {name: analyst, in: query, description: "Lists this analyst's jobs instead, newest first.", schema: {type: string}}
      responses:
        "200":
          description: The jobs, and the priorities of analysts that are not 0.
          content:
            application/json:
              schema:
                type: object
                required: [jobs, priorities]
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/AnyonesJob"}}
                  priorities: {type: object, additionalProperties: {type: integer}}
        default: {$ref: "#/components/responses/Error"}

  /v1/operator/jobs/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    delete:
      summary: Cancel anyone's job
      responses:
        "200": {$ref: "#/components/responses/AnyonesJob"}
        default: {$ref: "#/components/responses/Error"}

  /v1/operator/jobs/{id}/priority:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    put:
      summary: Set the priority of an unfinished job
      requestBody: {$ref: "#/components/requestBodies/Priority"}
      responses:
        "200": {$ref: "#/components/responses/AnyonesJob"}
        default: {$ref: "#/components/responses/Error"}

  /v1/operator/analysts/{name}/priority:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      summary: Set the priority of an analyst's present and future jobs
      requestBody: {$ref: "#/components/requestBodies/Priority"}
      responses:
        "200":
          description: The priority is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Priority"}
        default: {$ref: "#/components/responses/Error"}

  /v1/operator/sites/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    delete:
      summary: Remove a site that the leader no longer lists, so that jobs run without its rows
      parameters:
        - name: unheard
          in: query
          description: Remove it even if it has not been heard since the ledger was restored, or may have been put back.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The removal is durable.
          content:
            application/json:
              schema:
                type: object
                required: [removed]
                properties:
                  removed: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /sign-in:
    get:
      summary: The OpenID providers whose ID tokens are accepted as bearer tokens
      security: []
      responses:
        "200":
          description: There may be none.
          content:
            application/json:
              schema:
                type: object
                required: [providers]
                properties:
                  providers:
                    type: array
                    items:
                      type: object
                      required: [issuer, client_id]
                      additionalProperties: false
                      properties: {issuer: {type: string}, client_id: {type: string}}

  /v1/datasets:
    get:
      summary: The catalog
      parameters:
        - name: site
          in: query
          description: Shows it as a job that names these sites sees it.
          schema: {type: array, items: {type: string}}
        - name: without
          in: query
          description: Shows it as a job that leaves out these sites sees it.
          schema: {type: array, items: {type: string}}
      responses:
        "200":
          description: Every dataset, as its sites last announced it.
          content:
            application/json:
              schema:
                type: object
                required: [datasets]
                properties:
                  datasets: {type: array, items: {$ref: "#/components/schemas/Dataset"}}
                  links:
                    description: One for each linked dataset and lender. A dataset is listed above only if all its links are made.
                    type: array
                    items:
                      type: object
                      required: [dataset, partner, lender, state]
                      properties:
                        dataset: {type: string}
                        partner: {type: string}
                        lender: {type: string}
                        state: {type: string, enum: [LINKED, PENDING, NOT_SHARED, REFUSED]}
                        problem: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/sites:
    get:
      summary: The sites' health and traffic
      responses:
        "200":
          description: Every site of the consortium.
          content:
            application/json:
              schema:
                type: object
                required: [sites]
                properties:
                  sites: {type: array, items: {$ref: "#/components/schemas/Site"}}
                  protocol_mismatches: {$ref: "#/components/schemas/Mismatches"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sites/{site}/anchor:
    parameters:
      - {name: site, in: path, required: true, schema: {type: string}}
    get:
      summary: The last known head of a site's boundary log
      responses:
        "200": {$ref: "#/components/responses/Anchors"}
        default: {$ref: "#/components/responses/Error"}

  /v1/anchors:
    get:
      summary: The last known head of every site's boundary log
      responses:
        "200": {$ref: "#/components/responses/Anchors"}
        default: {$ref: "#/components/responses/Error"}

  /:
    get:
      summary: The web console
      security: []
      responses:
        "200":
          description: A page that asks for your token.
          content:
            text/html: {}

  /console/{file}:
    parameters:
      - {name: file, in: path, required: true, schema: {type: string}}
    get:
      summary: A part of the web console
      security: []
      responses:
        "200":
          description: The file.
          content:
            text/css: {}
            text/javascript: {}
            image/svg+xml: {}
        default: {$ref: "#/components/responses/Error"}

  /coordinators:
    get:
      summary: Every coordinator's address. A console served by one of them may call the others.
      security: []
      responses:
        "200":
          description: The addresses, in no order of rank.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [coordinators]
                properties:
                  coordinators: {type: array, items: {type: string}}
                  leader: {type: string, description: "The leader's address, if this coordinator follows one."}

  /health:
    get:
      summary: Whether jobs can run here
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/Health"}

  /metrics:
    get:
      summary: Metrics
      security: []
      responses:
        "200":
          description: Prometheus text.
          content:
            text/plain: {}

  /openapi.yaml:
    get:
      summary: This description
      security: []
      responses:
        "200":
          description: OpenAPI 3.1.
          content:
            application/yaml: {}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    JobId:
      name: id
      in: path
      required: true
      description: Another analyst's job is 404, like one that does not exist.
      schema: {type: string}

  requestBodies:
    Priority:
      required: true
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Priority"}
    Submission:
      required: true
      description: At most 512 KiB.
      content:
        application/json:
          schema:
            type: object
            required: [script]
            additionalProperties: false
            properties:
              script: {type: string, maxLength: 262144}
              args:
                description: What `$name` stands for. A number written without a point or an exponent is an integer.
                type: [object, "null"]
                maxProperties: 256
                propertyNames: {maxLength: 256}
                additionalProperties: {type: [number, boolean, string], maxLength: 8192}
              request_id:
                description: >-
                  If you have used it before you get that job again. If another field differs
                  you get 409 and `REQUEST_ID_REUSED`.
                type: [string, "null"]
                minLength: 1
                maxLength: 256
              sites:
                description: The job uses only these sites' rows, and needs no other site.
                type: [array, "null"]
                minItems: 1
                items: {type: string}
              without:
                description: The job uses all sites' rows but these. It cannot be given with `sites`.
                type: [array, "null"]
                minItems: 1
                items: {type: string}
              wait_for_sites:
                description: The seconds for which the job outlasts a site's absence.
                type: [number, "null"]
                minimum: 0
                maximum: 86400
                default: 120
              tolerance:
                description: The relative error that you accept.
                type: [number, "null"]
                exclusiveMinimum: 0
                default: 1.0e-9
              force:
                description: >-
                  Alternatives that the planner must take, by the name of the choice.
                  `loops` takes `step` or `predict`, which runs a logistic descent ahead wherever that can be proven.
                type: [object, "null"]
                maxProperties: 256
                propertyNames: {maxLength: 256}
                additionalProperties: {type: string, maxLength: 256}

  responses:
    Accepted:
      description: The job is durable.
      content:
        application/json:
          schema:
            type: object
            required: [id]
            additionalProperties: false
            properties:
              id: {type: string}
    Error:
      description: |
        400 a malformed request; 401 no valid token; 403 denied by policy; 404 no such thing; 409 the job has not
        ended; 413 too large; 422 the script is refused; 429 too much at once; 500 a bug; 503 try again.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            additionalProperties: false
            properties:
              error: {$ref: "#/components/schemas/Error"}
    AnyonesJob:
      description: The job, as an operator sees it.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/AnyonesJob"}
    Job:
      description: The job.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Job"}
    Plan:
      description: Where each operator runs, what that should cost, and what was rejected.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Plan"}
    Anchors:
      description: The file that `larkspur audit --anchor` takes, keyed by the site's name.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: {$ref: "#/components/schemas/Anchor"}
    Health:
      description: 200 at the leader while every site is connected and its certificate has not expired, and 503 otherwise.
      content:
        application/json:
          schema:
            type: object
            required: [ready, role]
            additionalProperties: false
            properties:
              ready: {type: boolean}
              role: {enum: [leader, follower, catching_up, stopped]}
              leader: {type: string, description: The coordinator that this one follows.}
              missing_sites: {type: array, items: {type: string}}
              certificate_expired: {type: boolean, description: "Its own certificate, or the authority's."}
              protocol: {type: integer, description: The version of the protocol that this coordinator speaks.}
              protocol_mismatches: {$ref: "#/components/schemas/Mismatches"}

  schemas:
    Mismatches:
      description: By name, each site or coordinator that was turned away for its protocol version, and what to do.
      type: object
      additionalProperties: {type: string}

    Error:
      type: object
      required: [code, message]
      additionalProperties: false
      properties:
        code:
          description: The last six concern a request, and never a job.
          enum: [SCRIPT_ERROR, UNSUPPORTED, ROW_DATA_RELEASE, TOO_FEW_ROWS, CROSS_SITE_ROWS, KEY_MISMATCH,
                 POLICY_DENIED, NUMERICALLY_UNSTABLE, SITE_UNREACHABLE, VERSION_UNAVAILABLE, LIMIT_EXCEEDED,
                 CANCELLED, INTERNAL, UNAUTHORIZED, NOT_FOUND, NOT_READY, NOT_RESUMABLE, REQUEST_ID_REUSED, UNAVAILABLE]
        message: {type: string}
        line: {type: integer}
        hint: {type: string}
        refusal:
          description: Present if a site refused.
          type: object
          required: [rule, site, columns]
          additionalProperties: false
          properties:
            rule: {type: string, examples: [FEW_ROWS_IN_CELL, DOMINATED_CELL, NARROW_FILTER, NEARLY_CONSTANT]}
            site: {type: string}
            other_sites: {type: array, items: {type: string}, description: Those that gave the same refusal.}
            can_leave_out: {type: boolean, description: False if the job is known not to run without all those sites either.}
            columns:
              description: Those that are refused even when asked for one by one.
              type: array
              items:
                type: object
                required: [dataset, column]
                additionalProperties: false
                properties: {dataset: {type: string}, column: {type: string}, level: {type: string}}

    Priority:
      type: object
      required: [priority]
      additionalProperties: false
      properties:
        priority: {type: integer, minimum: -9, maximum: 9}

    AnyonesJob:
      $ref: "#/components/schemas/JobSummary"
      required: [analyst, priority, memory_bytes]
      unevaluatedProperties: false
      properties:
        analyst: {type: string}
        priority: {type: integer}
        waiting_for: {type: string}
        memory_bytes: {type: integer, description: What it holds at the coordinator.}

    JobSummary:
      type: object
      required: [id, state, attempt, accepted_at]
      properties:
        id: {type: string}
        state: {enum: [QUEUED, RUNNING, COMPLETED, FAILED]}
        attempt: {type: integer, description: "0 until the job starts, and one more each time that it must start again. A new leader carries the same attempt on if it can."}
        request_id: {type: string}
        accepted_at: {type: string, format: date-time}
        started_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time}

    Job:
      $ref: "#/components/schemas/JobSummary"
      required: [versions, outputs, estimated_error, printed, stats, script, args, tolerance]
      unevaluatedProperties: false
      properties:
        waiting_for: {type: string, description: "Why the job is queued, or held up."}
        versions:
          description: The data version pinned at each site.
          type: object
          additionalProperties: {type: string}
        outputs: {type: array, items: {type: string}}
        estimated_error:
          description: The relative error that rounding may have left in each output.
          type: object
          additionalProperties: {type: number}
        printed: {type: array, items: {type: string}}
        seconds:
          description: Where the job's time went. Live while it runs, and absent unless it has run.
          type: object
          required: [queued, planning, links, scanning, checking, computing]
          additionalProperties: {type: number}
        stats:
          description: Of the current attempt, and live while it runs.
          type: object
          required: [round_trips, bytes_from_sites, bytes_to_sites]
          properties:
            predicted_iterations:
              type: integer
              description: The iterations of a loop that ran ahead. Zero until the job has completed.
            prediction_passes:
              type: integer
              description: The passes that such a loop took.
            prediction_evaluations:
              type: integer
              description: The points that the sites evaluated in those passes.
          additionalProperties: {type: integer}
        error: {$ref: "#/components/schemas/Error"}
        script: {type: string}
        args: {type: object}
        sites: {type: array, items: {type: string}}
        without: {type: array, items: {type: string}}
        tolerance: {type: number}
        as_of: {type: object, description: The date of the data that it read from each site.}
        newer_rows_at: {type: array, items: {type: string}, description: The sites that have newer rows of its datasets than it read.}
        wait_for_sites: {type: integer}
        resumable: {type: boolean, description: "It has failed for want of a site, and can be resumed."}
        resumes: {type: string, description: The id of the failed job that it carries on.}
        resumed_as: {type: string, description: The id of the job that has carried it on.}

    Plan:
      type: object
      required: [estimate, operators, choices, warnings, text]
      additionalProperties: false
      properties:
        estimate: {$ref: "#/components/schemas/Estimate"}
        trips_are_known: {type: boolean, description: False if the data decides the number of round trips.}
        operators:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              id: {type: integer}
              line: {type: integer}
              name: {type: string}
              shape: {type: string}
              place: {enum: [central, push-down, keep-remote, combine]}
              inputs: {type: array, items: {type: integer}}
              sites: {type: array, items: {type: string}}
              times: {type: integer}
              estimate: {$ref: "#/components/schemas/Estimate"}
        choices:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              name: {type: string}
              line: {type: integer}
              subject: {type: string}
              alternatives:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  properties:
                    name: {type: string}
                    chosen: {type: boolean}
                    estimate: {$ref: "#/components/schemas/Estimate"}
        warnings:
          type: array
          description: One for each forced alternative that cannot apply.
          items: {type: string}
        text: {type: string, description: The same plan for a terminal.}

    Estimate:
      type: object
      additionalProperties: false
      properties:
        round_trips: {type: integer}
        bytes_from_sites: {type: integer}
        bytes_to_sites: {type: integer}
        passes: {type: integer, description: At the busiest site.}
        memory_bytes: {type: integer, description: At the busiest site.}
        masked_bytes: {type: integer, description: Between the sites; for the masked products that are not built yet.}
        masked_seconds: {type: number, description: Their wire time on the busiest link. It is part of the seconds.}
        seconds: {type: number}

    Dataset:
      type: object
      required: [name, rows, columns, federation_map]
      additionalProperties: false
      properties:
        name: {type: string}
        rows: {type: integer}
        columns: {type: array, items: {type: string}}
        schema:
          description: Text is coded from 1 in the order of its levels, and a date is the days since 1970-01-01.
          type: array
          items:
            type: object
            required: [name, kind, levels]
            additionalProperties: false
            properties:
              name: {type: string}
              kind: {enum: [number, boolean, date, text]}
              levels: {type: array, items: {type: string}}
        durations: {type: array, items: {type: string}, description: The columns whose numbers are elapsed days. Absent if there is none.}
        same_keys_as: {type: array, items: {type: string}, description: The datasets that describe the same borrowers.}
        federation_map:
          description: Which site holds which rows, by position from 0.
          type: array
          items:
            type: object
            required: [site, first_row, rows]
            additionalProperties: false
            properties:
              site: {type: string}
              version: {type: string}
              first_row: {type: integer}
              rows: {type: integer}
              least_lenders: {type: integer, description: 'With how many lenders, itself included, the site wants its rows pooled in a job that leaves some out.'}
              segments:
                description: By column, the cut points that the site declares. A date is in days since 1970. Absent if there is none.
                type: object
                additionalProperties: {type: array, items: {type: number}}

    Site:
      type: object
      required: [name, reachable]
      additionalProperties: false
      properties:
        name: {type: string}
        reachable: {type: boolean}
        silent_seconds: {type: number}
        version: {type: string}
        rates:
          type: object
          properties:
            round_trip_seconds: {type: number}
            link_bytes_per_second: {type: number}
            scan_bytes_per_second: {type: number}
            flops_per_second: {type: number}
            memory_bytes: {type: integer}
            consumers: {type: integer, description: How many jobs share its scan.}
        memory_used_bytes: {type: integer, description: "Of `rates.memory_bytes`, rounded down to a whole percent."}
        bytes_from_site: {type: integer}
        bytes_to_site: {type: integer}
        anchor: {$ref: "#/components/schemas/Anchor"}

    Anchor:
      type: object
      required: [seq, hash]
      additionalProperties: false
      properties:
        seq: {type: integer}
        hash: {type: string}
