# MY1, MY2, MY3, MY5: incomplete responses of an object store

## Found by

The independent test of clients of outside services, with a store on loopback that misbehaves as S3 may.

## Symptom

| Id | Store | Result |
| --- | --- | --- |
| MY1 | Status 200 without a body | An export lacked a third of its rows, and a load 100 of 1,100 files. |
| MY2 | An empty page that is not the last | An export doubled rows, and a Delta Lake partition loaded. |
| MY3 | Stops reading an upload | The statement waited for its timeout. |
| MY5 | Closes the connection after the headers | XX000 without a retry. |

## Cause

The SDK turns a missing body into a response whose fields are null, and a failed first read into an exception that it never retries. Three callers
took the first page for the whole listing. A socket has no timeout for writes.

## Fix

`ResponseValidator` sees every response, and fails an attempt whose body or required field is missing. `listObjects` itself continues until it has the
requested count, so no caller can forget it. Each upload attempt has a timeout that grows with its size.

## Test

`ObjectStoreTest`; all five cases failed without the fix.

## Cost

A connection that uploads less than about 256 KiB a second now fails after ten attempts.
