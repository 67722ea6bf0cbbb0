# A page that follows the leader

Component: operations. Status: current.

## The problem

The console kept its token in `sessionStorage` and called only the coordinator that served it. When another took the
lead, the page reloaded, was redirected, and asked for the token again, since storage belongs to an origin. When its own
coordinator died, which is the usual reason for a new leader, it stayed stale for good. The Python client had neither
fault.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Hand the token over in the address's fragment | It lands in the history. It also needs the old coordinator alive |
| A cookie for the coordinators' domain | They need not share one, and every route would need a defence against forged requests |
| Followers pass calls on to the leader | A second path into the API. It also needs the old coordinator alive |
| The page calls the other coordinators itself | Chosen |

## The choice

`GET /coordinators` lists the addresses in the coordinator's own configuration. The page's content security policy
allows calls to those and no others, and each coordinator lets those origins, and no others, read its replies
(`ConsoleOrigins`). A call goes to the last known leader, then to the rest. The token stays in the tab, and goes only to
servers that any other client would send it to.

A browser test kills the coordinator that served the page, and then cancels the job from that page.

## What is left

- A browser asks about an unknown certificate only on a visit. If it does not trust `ca.pem`, the calls fail, and the
  page shows links to the other coordinators. The test's browser accepts any certificate, so it does not cover this.
- A reload needs the page's own coordinator to be up. At first it also lost the token, because a follower redirected the
  page to the leader's origin. Now a follower serves the page, and only a tab that has no token moves to the leader.
- A paused leader holds each call for its 30 s timeout before the page tries the next.

## A test that changed

`test_the_page_can_neither_parse_markup_nor_call_elsewhere` used another coordinator as its "elsewhere". That call is now
allowed on purpose. It uses a live server under a name that is not listed, and still demands the policy's report.
