# M2: The console showed what was not so

Component: operations. Status: current.

Found by an independent model-run test of the console in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| Names covered a vector's digits and signs | a column of 16 pixels, meant for an index | columns as wide as their text |
| Data kept old row counts, with no warning when the cluster was down | it was fetched once | it is refreshed like the other pages, and drawn only when it has changed |
| A job was "running" for 30 s under a paused leader | the warning waited for the request's time limit | it shows once a refresh has taken 3 s |
| An output that had failed to load never loaded | its error counted as its content | it is fetched again when it is opened |
| The link to All jobs vanished in an election | "no leader" was taken for "no operator" | only an answer decides |
| An analyst at All jobs saw "Trying again" for ever | a refusal was taken for an outage | the refusal is shown |
| A job on named sites was not marked, and -0.0 was saved as 0 | | both are shown |
| An output named `.` or `..` opened empty | a browser resolves that in a path, even if it is escaped | the name goes in the query |
| On a phone, a job's state and controls lay behind a sideways scroll | one line for each job | a job takes several lines there |

Shortening the request's time limit was rejected: a slow leader would then never be heard.

## Cost, and what is left

An open Data page fetches the catalog every second.

## Tests

In `tools/test_console.py`: `test_a_vectors_names_do_not_cover_its_numbers` and `test_the_data_page_warns_within_seconds_when_no_answer_comes` cover the first three rows. `test_an_output_opens_whatever_its_name` and `test_a_phone_shows_states_and_controls_without_scrolling_sideways` cover the last two. The others have none.

That file's browser trusts only the consortium's authority and checks every certificate, also as the page follows a new leader. `tools/test_sign_in.py` lets a real provider's ID token expire under an open page. Neither found a fault.
