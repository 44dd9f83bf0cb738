//! S3's operations, in terms of `buckets` and `uploads`.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::sync::Arc;
use std::time::SystemTime;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::*;
use s3s::{S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio::io::AsyncReadExt;
use tokio_util::io::ReaderStream;

use crate::buckets::{Attributes, Buckets, Condition, ObjectMetadata, failed, hex};
use crate::listing::{Listing, Page};
use crate::spread::Spread;
use crate::uploads::{UPLOADS, Upload};

const CHUNK_BYTES: u64 = 256 << 10;

type Reply<T> = S3Result<S3Response<T>>;

pub(crate) struct Api {
    pub buckets: Arc<Buckets>,
    pub spread: Spread,
}

impl Api {
    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Buckets) -> S3Result<T> + Send + 'static,
    ) -> S3Result<T> {
        let buckets = self.buckets.clone();
        tokio::task::spawn_blocking(move || work(&buckets)).await.map_err(S3Error::internal_error)?
    }

    async fn open(&self, bucket: String, key: String, condition: Condition) -> S3Result<(Arc<ObjectMetadata>, File)> {
        let (object, file) = self.blocking(move |buckets| buckets.read(&bucket, &key)).await?;
        condition.check(Some(&object), || s3_error!(NotModified))?;
        Ok((object, file))
    }

    async fn list(&self, listing: Listing) -> S3Result<Page> {
        let own = self.buckets.inspect(&listing.bucket, |objects| listing.offer(objects))?;
        let others = self.spread.ask_others::<Vec<_>>("list", &listing).await.map_err(S3Error::internal_error)?;
        Ok(listing.page(others.into_iter().flatten().chain(own)))
    }

    /// Stores a body, and returns its tag.
    async fn write(
        &self,
        (bucket, key): (String, String),
        body: Option<StreamingBlob>,
        attributes: Attributes,
        condition: Condition,
    ) -> S3Result<ETag> {
        let (mut draft, mut digest, mut size_bytes) = (self.blocking(Buckets::draft).await?, Md5::new(), 0);
        let mut batches = body.unwrap_or_else(|| s3s::Body::empty().into()).ready_chunks(16);
        while let Some(batch) = batches.next().await {
            let chunks: Vec<Bytes> =
                batch.into_iter().collect::<Result<_, _>>().map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            size_bytes += chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
            let append = move |_: &Buckets| {
                for chunk in chunks {
                    digest.update(&chunk);
                    draft.file.write_all(&chunk).map_err(failed)?;
                }
                Ok((draft, digest))
            };
            (draft, digest) = self.blocking(append).await?;
        }
        let etag = hex(&digest.finalize());
        let object = ObjectMetadata { key, size_bytes, etag: etag.clone(), modified: SystemTime::now(), attributes };
        self.blocking(move |buckets| buckets.commit(&bucket, draft, object, &condition)).await?;
        Ok(ETag::Strong(etag))
    }

    /// The object that a copy reads, and those of its bytes.
    async fn source(&self, source: CopySource, range: Option<Range>) -> S3Result<(Arc<ObjectMetadata>, StreamingBlob)> {
        let CopySource::Bucket { bucket, key, .. } = source else { return Err(s3_error!(NotImplemented)) };
        let (object, file) = self.open(bucket.into(), key.into(), Condition::default()).await?;
        let bytes = range.map_or(Ok(0..object.size_bytes), |range| range.check(object.size_bytes))?;
        Ok((object, stream_of(file, bytes)?))
    }
}

fn stream_of(mut file: File, bytes: std::ops::Range<u64>) -> S3Result<StreamingBlob> {
    file.seek(SeekFrom::Start(bytes.start)).map_err(failed)?;
    let size_bytes = bytes.end - bytes.start;
    let reader = tokio::fs::File::from_std(file).take(size_bytes);
    Ok(StreamingBlob::wrap(ReaderStream::with_capacity(reader, size_bytes.clamp(1, CHUNK_BYTES) as usize)))
}

fn reply<T>(output: T) -> Reply<T> {
    Ok(S3Response::new(output))
}

#[async_trait]
impl S3 for Api {
    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        let describe =
            |name| Bucket { name: Some(name), creation_date: Some(Timestamp::default()), bucket_region: None };
        reply(ListBucketsOutput {
            buckets: Some(self.buckets.names().into_iter().map(describe).collect()),
            ..<_>::default()
        })
    }

    async fn create_bucket(&self, request: S3Request<CreateBucketInput>) -> Reply<CreateBucketOutput> {
        self.spread.ask_others::<()>("bucket", &request.input.bucket).await.map_err(S3Error::internal_error)?;
        self.blocking(move |buckets| buckets.create_bucket(&request.input.bucket).map_err(failed)).await?;
        reply(CreateBucketOutput::default())
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        reply(self.buckets.inspect(&request.input.bucket, |_| HeadBucketOutput::default())?)
    }

    async fn get_bucket_location(&self, request: S3Request<GetBucketLocationInput>) -> Reply<GetBucketLocationOutput> {
        reply(self.buckets.inspect(&request.input.bucket, |_| GetBucketLocationOutput::default())?)
    }

    async fn delete_bucket(&self, request: S3Request<DeleteBucketInput>) -> Reply<DeleteBucketOutput> {
        self.blocking(move |buckets| buckets.delete_bucket(&request.input.bucket)).await?;
        reply(DeleteBucketOutput::default())
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let GetObjectInput { bucket, key, range, if_match, if_none_match, .. } = request.input;
        let (object, file) = self.open(bucket, key, Condition { if_match, if_none_match }).await?;
        let bytes = range.map_or(Ok(0..object.size_bytes), |range| range.check(object.size_bytes))?;
        reply(GetObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some((bytes.end - bytes.start) as i64),
            content_range: range
                .map(|_| format!("bytes {}-{}/{}", bytes.start, bytes.end.max(1) - 1, object.size_bytes)),
            content_type: object.attributes.content_type.clone(),
            metadata: object.attributes.metadata.clone(),
            e_tag: Some(ETag::Strong(object.etag.clone())),
            last_modified: Some(object.modified.into()),
            body: Some(stream_of(file, bytes)?),
            ..<_>::default()
        })
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let HeadObjectInput { bucket, key, if_match, if_none_match, .. } = request.input;
        let (object, _) = self.open(bucket, key, Condition { if_match, if_none_match }).await?;
        reply(HeadObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some(object.size_bytes as i64),
            content_type: object.attributes.content_type.clone(),
            metadata: object.attributes.metadata.clone(),
            e_tag: Some(ETag::Strong(object.etag.clone())),
            last_modified: Some(object.modified.into()),
            ..<_>::default()
        })
    }

    /// Tags are not kept, but the AWS command line asks for them before it copies a large object.
    async fn get_object_tagging(&self, request: S3Request<GetObjectTaggingInput>) -> Reply<GetObjectTaggingOutput> {
        self.open(request.input.bucket, request.input.key, Condition::default()).await?;
        reply(GetObjectTaggingOutput::default())
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let PutObjectInput { bucket, key, body, content_type, metadata, if_match, if_none_match, .. } = request.input;
        let (attributes, condition) = (Attributes { content_type, metadata }, Condition { if_match, if_none_match });
        reply(PutObjectOutput {
            e_tag: Some(self.write((bucket, key), body, attributes, condition).await?),
            ..<_>::default()
        })
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let CopyObjectInput { bucket, key, copy_source, content_type, metadata, metadata_directive, .. } =
            request.input;
        let (original, body) = self.source(copy_source, None).await?;
        let replace = metadata_directive.is_some_and(|directive| directive.as_str() == MetadataDirective::REPLACE);
        let attributes = if replace { Attributes { content_type, metadata } } else { original.attributes.clone() };
        let e_tag = Some(self.write((bucket, key), Some(body), attributes, Condition::default()).await?);
        let result = CopyObjectResult { e_tag, last_modified: Some(SystemTime::now().into()), ..<_>::default() };
        reply(CopyObjectOutput { copy_object_result: Some(result), ..<_>::default() })
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Reply<DeleteObjectOutput> {
        self.blocking(move |buckets| buckets.delete(&request.input.bucket, &[request.input.key])).await?;
        reply(DeleteObjectOutput::default())
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Reply<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        let keys = Vec::from_iter(delete.objects.into_iter().map(|object| object.key));
        self.spread.ask_others::<()>("delete", &(&bucket, &keys)).await.map_err(S3Error::internal_error)?;
        let keys = self.blocking(move |buckets| buckets.delete(&bucket, &keys).map(|()| keys)).await?;
        let deleted = keys.into_iter().map(|key| DeletedObject { key: Some(key), ..<_>::default() });
        reply(DeleteObjectsOutput {
            deleted: (delete.quiet != Some(true)).then(|| deleted.collect()),
            ..<_>::default()
        })
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        let ListObjectsInput { bucket, prefix, delimiter, marker, max_keys, .. } = request.input;
        let page = self.list(Listing::new(&bucket, [&prefix, &delimiter, &marker], max_keys)).await?;
        reply(ListObjectsOutput {
            name: Some(bucket),
            prefix,
            delimiter,
            marker,
            max_keys: Some(page.max_keys),
            is_truncated: Some(page.next.is_some()),
            next_marker: page.next,
            contents: Some(page.objects),
            common_prefixes: Some(page.folders),
            ..<_>::default()
        })
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Reply<ListObjectsV2Output> {
        let ListObjectsV2Input { bucket, prefix, delimiter, start_after, continuation_token, max_keys, .. } =
            request.input;
        let after = continuation_token.clone().or(start_after.clone());
        let page = self.list(Listing::new(&bucket, [&prefix, &delimiter, &after], max_keys)).await?;
        reply(ListObjectsV2Output {
            name: Some(bucket),
            prefix,
            delimiter,
            start_after,
            continuation_token,
            max_keys: Some(page.max_keys),
            key_count: Some(page.len()),
            is_truncated: Some(page.next.is_some()),
            next_continuation_token: page.next,
            contents: Some(page.objects),
            common_prefixes: Some(page.folders),
            ..<_>::default()
        })
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput { bucket, key, content_type, metadata, .. } = request.input;
        let begin = move |buckets: &_| Upload::begin(buckets, bucket, key, Attributes { content_type, metadata });
        let Upload { id, bucket, key } = self.blocking(begin).await?;
        reply(CreateMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id: Some(id),
            ..<_>::default()
        })
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let UploadPartInput { upload_id: id, bucket, key, part_number, body, .. } = request.input;
        let place = (UPLOADS.into(), Upload { id, bucket, key }.part_key(&self.buckets, part_number)?);
        let e_tag = Some(self.write(place, body, Attributes::default(), Condition::default()).await?);
        reply(UploadPartOutput { e_tag, ..<_>::default() })
    }

    async fn upload_part_copy(&self, request: S3Request<UploadPartCopyInput>) -> Reply<UploadPartCopyOutput> {
        let UploadPartCopyInput { upload_id: id, bucket, key, part_number, copy_source, copy_source_range, .. } =
            request.input;
        let place = (UPLOADS.into(), Upload { id, bucket, key }.part_key(&self.buckets, part_number)?);
        let range = copy_source_range.as_deref().map(Range::parse).transpose().map_err(|_| s3_error!(InvalidRange))?;
        let (_, body) = self.source(copy_source, range).await?;
        let e_tag = Some(self.write(place, Some(body), Attributes::default(), Condition::default()).await?);
        reply(UploadPartCopyOutput {
            copy_part_result: Some(CopyPartResult { e_tag, ..<_>::default() }),
            ..<_>::default()
        })
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let input = request.input;
        let upload = Upload { id: input.upload_id, bucket: input.bucket.clone(), key: input.key.clone() };
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let condition = Condition { if_match: input.if_match, if_none_match: input.if_none_match };
        let e_tag =
            Some(ETag::Strong(self.blocking(move |buckets| upload.complete(buckets, &parts, &condition)).await?));
        reply(CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag,
            ..<_>::default()
        })
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { upload_id: id, bucket, key, .. } = request.input;
        self.blocking(move |buckets| Upload { id, bucket, key }.end(buckets)).await?;
        reply(AbortMultipartUploadOutput::default())
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Reply<ListPartsOutput> {
        let ListPartsInput { upload_id: id, bucket, key, .. } = request.input;
        let parts = Upload { id, bucket, key }.parts(&self.buckets)?.into_iter().map(|(number, part)| Part {
            part_number: Some(number),
            size: Some(part.size_bytes as i64),
            e_tag: Some(ETag::Strong(part.etag.clone())),
            last_modified: Some(part.modified.into()),
            ..<_>::default()
        });
        reply(ListPartsOutput { parts: Some(parts.collect()), is_truncated: Some(false), ..<_>::default() })
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Reply<ListMultipartUploadsOutput> {
        let ListMultipartUploadsInput { bucket, prefix, .. } = request.input;
        let mut uploads = Upload::all(&self.buckets, &bucket)?;
        uploads.retain(|(upload, _)| upload.key.starts_with(prefix.as_deref().unwrap_or("")));
        let uploads = uploads.into_iter().map(|(upload, began)| MultipartUpload {
            key: Some(upload.key),
            upload_id: Some(upload.id),
            initiated: Some(began.into()),
            ..<_>::default()
        });
        reply(ListMultipartUploadsOutput {
            uploads: Some(uploads.collect()),
            is_truncated: Some(false),
            ..<_>::default()
        })
    }
}
