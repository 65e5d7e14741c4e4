# OpenStack: a response that stalled in its body hung `apply`

Found by a model that ran `apply` against a mock with network faults.

## How it showed

`apply` waited for good, ignored SIGTERM and kept the platform's lock.

## Cause

The timeout of an `HttpRequest` ends with the response's headers.

## Fix

The two minutes apply to the whole exchange, which is then cancelled.

## Tests

`OpenStackDriverTest.responseThatStallsWithinItsBodyIsRequestedAgain`.
